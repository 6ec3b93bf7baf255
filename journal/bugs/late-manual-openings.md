# Manual shed exceeded its request

**Found by** an independent model tester of operator histories.

**Symptom.** With an uplink down for 3 s, 32 MW opened for 30, and the program reported 29.5.

**Cause.** A step dropped the targets that had not been read.

**Fix.** They stay pending and count as open until a reading decides.

**Cost.** A shed whose substation stays unreachable may end short by that step, with `timeout`.

**Tests.** `UnreadOrder.CountsTowardAManualShed`, `UnreadOrder.IsReplacedOnceItsBreakerIsReadClosed`.

A breaker whose slow device showed it open only after the step had ended stayed listed as failed. Counting its opening now
removes it from that list (`BreakerThatIsReadOpenLateHasNotFailed`).
