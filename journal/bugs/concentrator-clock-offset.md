# A concentrator with a slow clock led without frames

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a developer, from the lead of an independent tester of the trip path. A patched study delayed one concentrator's links by 30 to
150 ms, in either direction or both, or offset its clock by -150 to 200 ms: 19 settings, with three losses each. No promise broke. But with the
clock 30 ms behind, the first round came after 0.8 s, and frequency fell to 48.83 Hz.

**Cause.** It dropped every sample as a future one. Its peers exclude it only from an offset of 48 ms, and with no frame it noticed no gap, so it still led.

**Fix.** Samples may be 60 ms ahead. A concentrator that has had no frame for 0.5 s claims no history, so another leads.

**Test.** `FrameAssembler.AcceptsReadingsWhileItsClockIsBehindByAPeerTimeout`. It was not run on real processes.
