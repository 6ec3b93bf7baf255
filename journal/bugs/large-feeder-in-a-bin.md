# A large feeder was counted at half its load

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester of the shed, on real processes: with 513 relays and a 20 MW feeder at the cut, a plain trip shed 114%.

**Cause.** From 513 relays, a bin of the rank histogram holds several ranks. A round that ended inside a bin counted the bin's mean against its limit.

**Fix.** The limit counts a bin's whole load at its first rank. A feeder that exceeds the tolerance is judged by its bin's load too.

**Cost.** A round can stop one bin short, which is at most a 256th of the ranks. 46 studies of small losses with 513 to 1,030 relays held.

**Test.** `LargeFeederThatSharesABinCountsWhollyAgainstTheLimit`.
