# A trip that relays had shed was shed again

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester: 224 MW for 110, and 51.8 Hz, with all concentrators isolated for 0.2 s at the trip. The tracker lost the
step, and telemetry then named a later jump, from which no opening counted. A reported trip is now ignored while the flows, the balance and
the course of frequency all show under a third of it. Test: scenario `trip-reported-at-later-step`. Why the step was lost has not been traced.

A model developer later saw 180%, and a collapse, with concentrators that became ready just after a trip. They still modelled the unit as online, so they
named it at a jump of 0.2 MW. That name was accepted although the jump began 1 s after the scan that showed the unit offline. A small jump after that scan now
loses the name. Test: scenario `concentrators-start-after-trip`.
