# A loss in a shallow line fault was shed several times over

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a developer's sweep of losses in faults, and repeated in studies: 108 MW for a trip of 25 MW, and over-frequency collapses.

**Cause.** A fault at a power station has the flows of that unit's trip. It was told apart by the missing fall of frequency, and
a real loss during the fault supplied that fall. Only dips of the mean voltage by 7% stayed unconfirmed until they cleared.

**Fix.** A jump with a dip, a poor fit, and either a slip of the rotors or constant means in its first samples is a fault until its bus's
voltage steps up. Several trips take their telemetry only if the balance shows 80% of it. In a harness with the plant, one tracker and ideal
relays, 36 of 3,000 losses in faults break a promise instead of 50 on tuning seeds, and 11 of 898 instead of 13 on fresh ones. None of 730 real losses with a dip had such a slip.

**Cost.** A loss in such a fault waits for its clearing, up to 0.4 s.

**Tests.** Scenarios `shallow-fault-imitates-second-trip`, `small-trip-in-shallow-fault` and `largest-trip-in-shallow-fault`.

An independent model tester then saw 112 and 143% shed when the fault began inside the trip's jump, and passed for a second trip. Several trips
with a rival of over a seventh of their flow now take the balance if it is lower. Tests: scenarios `shallow-fault-just-after-largest-trip` and
`trip-as-shallow-fault-starts`. That tester's loss with no unit is still sized at 88% (`loss-in-shallow-fault-is-undersized`). After a fault only the
balance and the course of frequency size it, and both give 66 MW for 75, which is 1.5 standard errors. In 37 such losses near the largest stations the mean size
was 99.6%, so there is no bias to remove.
