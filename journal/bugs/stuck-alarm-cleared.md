# `breaker_stuck` cleared when its relay restarted

**Found.** An independent model tester of the clients killed the relay of a stuck breaker.

**Cause.** Only the relay's memory held the fault.

**Fix.** The committed alarm has the breaker's state and the relay's boot id. It lasts until the breaker moves, or that
process withdraws it. The relay's disk would not cover a relay that stays down.

**Cost.** Restarting the relay no longer clears the alarm of a repaired breaker; operating the breaker does.

**Tests.** `AlarmLifecycle.BreakerStaysStuckAcrossRestartsUntilItMoves`.
