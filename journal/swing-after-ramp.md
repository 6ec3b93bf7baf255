# A ramp outlasts its incident (open)

Superseded by the [measured decision](measured-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

The last steps of a ramp have no jumps, so the 10 s for a recovery shed end early. Scenario `swing-after-ramp` holds since
[steps after a shed](bugs/small-loss-after-shed.md) keep their size. 4 of 245 random ramps still break (known failure `steps-of-a-ramp-are-missed`).

**Tried.** Counting them from 1 or 1.5 s before the size last grew. That file then held, but of 200 random ramps in a harness with ideal relays 12 broke
instead of 13, and one now opened a feeder after its incident. Not adopted. Half of the rest are under-sheds by 10 to 16%, where the measured
deficit is right but within 2.5 standard deviations of the sizes.
