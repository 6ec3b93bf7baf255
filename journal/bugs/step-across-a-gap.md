# A step of frequency across a short gap opened a feeder

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a developer, in replays that followed a [restart of the simulated plant](plant-restart-opened-feeders.md). A PMU's failover can give the same trace.
On small-island, 28 of 96 steps of 0.035 to 0.18 Hz opened the feeder.

**Cause.** The fit of the whole trace placed a trip and its complete shed inside the gap. The lower frequency after it then passed for a lasting fall.

**Fix.** A fall that stays in the steady band confirms no loss if samples are missing near its onset, and frequency has varied by under 0.03 Hz since.
A real loss and its shed leave a swing. A neighbour's opening still confirms the fit.

**Cost.** A cut-off relay stays closed if a loss is shed exactly while it has no samples and [no undervoltage](long-fault-hides-the-swing.md), with no swing and no opening in its substation.

**Test.** `RelayReplay.StaysClosedOnAStepOfFrequencyAcrossAShortGap`, which was a known issue with one of those steps.
