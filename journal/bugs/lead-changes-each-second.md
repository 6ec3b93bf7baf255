# Two concentrators each completed a loss to their own size

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the developers, who shifted the scenario `loss-as-oscillation-starts` in time. At 1 of 12 shifts, 121% was shed.

**Causes.**
- The concentrator with the longest history leads. Histories are whole seconds, and each compared its own with a peer's of 10 ms earlier. So for 15 s after
  a start or a gap, each concentrator led once in every second, and the largest of their sizes was shed.
- One of them had not detected the oscillation. It kept a final size of 83 ± 18 MW, although the course of frequency gave 67 ± 4 MW.

**Fix.** A history counts the clock's seconds that have begun, and both are extended to the same time. A size with over three times the error of the
course of frequency is combined with it, as in a detected oscillation.

**Cost.** Gaps within the same second of the clock count as equally old. Against an earlier release, a history can be 1 s longer.

**Tests.** Scenario `concentrators-disagree-on-a-size`; `Membership.EqualHistoriesStayEqualIfOneWasReportedEarlier`.
