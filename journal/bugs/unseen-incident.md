# Restore was accepted after an incident that the leader had not seen

**Found by** an independent model tester of clients and connectors.

**Symptom.** During an outage of the concentrators, only a cut-off substation shed. Afterward the log counted as
complete without its two openings. A rolling restart of the coordinators had the same effect.

**Cause.** The last incident came only from this process's own trace and readings.

**Fix.** An unreachable breaker must have been read, or field-checked, since frequency was last unobserved. Using the
stored incidents instead was rejected: a unit-less loss during an outage leaves none.

**Cost.** While a substation stays unreachable, a restarted leader needs a new field check if the last is over a minute
old. Two tests had an unobserved interval by accident, and now state that frequency was observed.

**Tests.** `CommandRace.UnobservedIntervalNeedsAReadingOfAnUnreachableSubstation`.
