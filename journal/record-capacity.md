# Bounded records, and a store that was replaced

## Problem

The event log grew without limit, in etcd and in every coordinator's memory. At etcd's 2 GiB quota every
write would fail, tables included. The audit trail had the opposite fault: it silently dropped confirmed
entries past 10,000.

## Options

No finite store can both keep everything and stay bounded, so something must stop or someone must
take the data away. Only the last option was built.

| Option | Objection |
|---|---|
| Delete by age or count | Loses confirmed data that cannot be recomputed |
| Move old entries to each coordinator's disk | Moves the growth to a disk that is not replicated |
| A capacity, an alarm, and a command that saves before it deletes | At the limit, restore or commands stop until an operator acts |

A full log of 200,000 entries, in batches of 100, took 45 MB of heap, of which 6 MB was the in-memory
store. Trimming half of it took 111 ms (`coordinator_benchmark --benchmark_filter=trim`). The API's
incident list and CSV export scan the whole log on the thread that plans tables, which argued against a
larger limit. Neither they nor etcd's range delete were timed at that size.

A trim cannot simply delete keys. Completeness is "every count up to the breaker's is committed", and a
relay with an empty disk logs all its counts again. The trim therefore writes a checkpoint with each
feeder's deleted count, and with the entries that a restore still needs. A coordinator that starts later
reads the remaining batches before the checkpoint, and must reach the same log as one that saw
everything; `Capacity.RestartedNodeHasTheSameLogAfterRandomTrims` checks that.

## A store that was replaced

If every store disk is a copy of `zomara init`'s output, the members cannot tell that from a first start.
An explicit bootstrap command would only move the mistake, and an expiry would need a wall clock.
The relays can tell: they hold only committed versions. If the median relay is ahead of the store, the
leader records a rollback and continues above the relays' versions. Tables continue, because fixed stages
would be worse. Restore is refused until an operator acknowledges the alarm, because do-not-close tags
may be gone. A restored backup takes the same path; before, only the manual asked for the tags.

If most relays restarted as well, no witness is left, and the store starts empty without an alarm.
