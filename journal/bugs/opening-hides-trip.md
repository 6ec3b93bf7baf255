# One opening hid a trip

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

An independent model tester of the decision saw 50 MW open for 60. Jumps are ignored just after an opening, and the search for a hidden one
needed an earlier disturbance. It no longer does. Harness: 79 of 200 broke, now 0. Test: scenario `feeder-opens-before-trip`.
