# Switching as three state machines

**Problem.** A restore and a manual shed shared one message of 22 fields. Their phases followed from comparing eight timestamps, an
order was stored in up to three lists, and a request existed only as a time. Its answer was derived again from the program on each
period, so up to 32 replaced programs were kept. Eleven entries of this journal each add a flag to that. Rotating outages would have needed a third copy.

| Machine | States | Owns |
|---|---|---|
| Order (`executor.cpp`) | active, withdrawn, expired, obeyed | Retries, the interlocks on each signature, and the result |
| Program (`program.cpp`) | starting, running, suspended, completed, stopped, aborted | Which feeders, and when |
| Request (`restore_request.cpp`) | waiting, fulfilled, failed, countermanded | The operator's answer |

An order lists the requests that it fulfils, and each opening of a restore's scope names the request that needs it. No answer compares times.

## Options

| Option | Result |
|---|---|
| A step as a message in each program | Rejected on paper: an order outlives its step and its program, which is why there were three lists |
| Each request stores its own scope | Rejected on paper: 16 requests of 20,000 feeders are 4 MB in each write |
| One accepted and one proposed scope | Rejected on paper: accepting the first request would accept a second one's additions |
| Keep answers in the state | Rejected: the audit trail gets them in the same write |
| One step at a time for all programs | Chosen. A manual shed waits up to 0.75 s for a restore's last order, and openings never race closings |

## What changed for operators

- A refused repeat that had added an opening used to stop the accepted restore. Now only that opening leaves the scope.
- A breaker that a crew closed after a restore had ended is no longer counted for it.
- The first step gets one attempt, not four; see [briefly-operable-breaker.md](bugs/briefly-operable-breaker.md).

## Checks

The 123 unit tests of the old code passed with only their accessors changed. For the migration, `tests/data/switching/generate`
compiles the switching code of three releases, stops it in 13 situations, and records the state and how that code went on. The
migrated state switches the same feeders in the same order, with the same answers, in all 39. [switching-explorer.md](bugs/switching-explorer.md) has the exploration.

Formats 1 and 2 do not say which openings a waiting repeat added. If that repeat is refused, the migrated restore drops its whole scope, as the old code did.

## Commits that outlast the lease

A leader took commands and signed orders only within 1.2 s of submitting a committed write. With commits of 1.3 s that never held.
Neither needs the lease: a command is answered only after its own compare-and-swap, and every later leader treats an order as in flight until
its committed expiry. Both now need only that the leader's writes are committing. Tables still need the lease.
