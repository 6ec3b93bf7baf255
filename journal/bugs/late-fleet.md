# Concentrators discarded the reports of a fleet that was late as a whole

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the developers, on overloaded hosts: [host-saturation.md](../host-saturation.md).

**Symptom.** With every relay up to 400 ms late, G01's trip broke the order in 15 of 16 studies with the events shifted in time. Half shed up to 136%
or passed 48.8 Hz, and later builds collapsed in 2 or 3.

**Cause.** A report over 300 ms late gave no reading and no state, so that one slow link cannot delay every frame. With most reports near that limit,
frames had gaps, healthy relays were excluded in turn, and the loss was never located.

**Fix.** The limit is twice the mean delay of a concentrator's reports, from 300 to 600 ms. The frame assembler's window follows it.
A tenth of the relays cannot raise it.

| Largest lag | Broken before | After |
|---|---|---|
| 150 and 250 ms | 0 of 12 | 0 of 12 |
| 400 ms | 16 of 16 | 1 of 16, in the order |
| 500 ms | 6 of 6 | 0 of 6 |
| 600 to 800 ms | 12 of 12, with 7 collapses | 9 of 12, with 5 |

**Cost.** In such an overload the assembler keeps up to 31 frames in place of 16, and a round stays valid for up to 0.6 s.

**What remains.** From 700 ms the grid can collapse. A higher limit would leave no time: G01's trip takes frequency to 48.8 Hz in about 1 s.
With a limit of 900 ms, all 4 studies at 800 ms still broke promise 1, with 115 to 136% shed or a unit tripped.
A study delays only samples, so it does not cover a relay that gets no CPU during a round, or hosts that are late by different amounts.

**Tests.** Scenario `overloaded-relay-hosts`; `FleetLoadTest.AcceptsLaterReportsOnlyWhileMostAreLate`; known failure `severely-overloaded-relay-hosts`.
