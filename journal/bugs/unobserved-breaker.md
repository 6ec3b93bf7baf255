# Restore closed a breaker that a crew had reopened unseen

**Found by** an independent model tester of the devices, on real processes.

**Symptom.** With no `counter_point`, a crew closed and reopened a shed feeder while its device and its PMU or host were
down. `restore --all` closed it. So it did with a counter that restarted in the outage and read 1 before and after.

**Cause.** The count was unchanged, so the cause of the first opening still applied. The inputs equal those of a breaker
that stayed open, so the second opening cannot be logged. But the gateway knows that it did not look.

**Fix.** That knowledge is a flag beside the count, which lasts until the breaker closes. It is saved, and a successor
inherits it from the process bus. A gateway without a recent sample of its predecessor sets
it, so a lost or failed disk is safe. The relay keeps no state: it reads the flag from each sample and reports it. The
coordinator excludes the feeder as `unobserved`. An order carries the time at which an operator named the feeder, and the
relay obeys only if that follows the newest gap; otherwise a named restore that was waiting through the outage would
close it. The command carries the relay's permission, because the flag can rise while the command is queued.

A close pulse with no visible effect and no counter sets the flag too. After its 10 minutes of lockout, `restore --all`
would have closed onto the same fault again.

**Rejected.**

- Accepting a PMU's zero load as proof during a device outage. A crew that closes onto an isolated line draws no load.
- Trusting an unchanged counter above 1. That was the first version. A model tester cut the device's power, so that it counted
  nothing, and the crew's opening was closed. A counter now covers only an outage of up to 10 s with no load.
- Rewriting the log's cause. The entry is true of the opening that it describes.

Without a counter, the limit is now much shorter: see cycle-between-polls.md.

**Cost.** Each device outage over 0.5 s (10 s with a counter) and each restart of a host makes its open feeders need
`restore --feeders`. A gap after the request makes the operator repeat it. The process bus has one more flag, a command one more
field, and the API one more exclusion.

**Tests.** `UnobservedBreakerTest`, `UnobservedBreakerClosesOnlyIfItWasNamedAfterItsNewestGap`,
`UnobservedFeederIsOrderedClosedOnlyByName`, `OutageMakesAnOpenBreakerUnobservedAndAFailoverOnlyWithoutACounter`.
