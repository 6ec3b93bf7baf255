# An opening lost its cause if its relay died before the record

**Found by** the authors, as the cost of [presumed-cause.md](presumed-cause.md).

**Symptom.** A relay that was killed between its trip command and the sync of its record left the cause `unknown`, so `restore --all` skipped the feeder.

**Cause.** Only the relay's memory held the command. The trip may not wait for a disk.

**Fix.** The process bus is shared memory, and already keeps each relay's last command for a gateway's failover. A restarted relay reads it. If it is a
trip of the previous count, and the gateway says that a command explains the opening, the relay logs its cause and table version. The trip path is unchanged.
The record has no command time, so a neighbour's record of a backup trip outranks it.

**Rejected,** on paper. Taking the cause from the round: a round shows that the feeder should have opened, and not who opened it, which was the bug of
presumed-cause.md. Telling the neighbours: they share the host, and so its failures.

**Limits.** A loss of the host's power in those 0.1 s also erases the bus. The survivors then have the same inputs as if the feeder's own protection had
opened it. Studies do not model the bus's copy, so there the cause stays `unknown`.

**Follow-up,** found by an independent tester. The incident report read the missing command time as 0, and called the table 0.0 s old. The opening's time
now bounds the age from above. If only that bound exceeds 30 s, or the trip has no time, the promise cannot be judged. `/log` also estimates the load of
such a trip (`IncidentApi.OpeningTimeBoundsTheTableAgeOfAnInheritedTrip`, `IncidentApi.TableAgeOfAnUndatedTripCannotBeJudged`).

**Tests.** `InheritedTripTest.*`.
