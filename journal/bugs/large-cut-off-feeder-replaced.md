# A large cut-off feeder opened and was replaced too

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester, on real processes. One relay with a feeder of 12 MW was cut off, and a trip of 70 MW shed 116%.

**Causes.** The fleet waits for silent relays within 80% of the loss. A relay could open beyond that in two ways.

- It gave 11% of the probability to a unit of 85 MW, and opened within 76% of that. This share already allows for a larger neighbour, so the allowance counted twice.
- A relay counts its position at the midpoint of its load. The fleet's late reservation counted a rank at its end.

**Fix.** Beyond 78% of the median, a unit with telemetry requires only 66% of its output. The reservation uses the midpoint.
Of 84 studies with such a feeder, 3 over-shed before, and none of these does now.

**Failed attempt.** The lower share for sizes without telemetry too left a relay closed within 60% of a weak area's trip.

**Cost.** A failed relay across the end of the reserve is replaced later.

**What remains.** A bus that is sure of the larger unit still opens beyond the reserve, and is replaced too if it decides late.

**Tests.** `Study.CutOffLargeFeederBeyondTheReserveStaysClosed`, `Study.CutOffLargeFeederAcrossTheEndOfTheReserveIsNotReplaced`.
