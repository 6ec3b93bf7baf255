# The first loads of relays that started late were shed as losses

**Found by** `zomara bench` on 2 cores, seeds 906001000 to 906001009. In 3 of 8 runs, the first round for a metered trip was up to 176% of the unit's output, and one run collapsed.

**Cause.** A concentrator counted a feeder that had never reported at its peak. On 2 cores the relays start over 5 s, so it already kept a balance while half of
them were unheard. Each substation's first report lowered the load by up to 33 MW, which looks like a loss of unmetered generation. Frequency did not fall, so
those steps were held. A real trip within 10 s then released them.

No study showed it, because all of a study's relays start within 100 ms.

**Fix.** A feeder with no load has the others' share of its peak. Its first reading or row is a correction, as that of a relay that is heard again, so the frames' load does not step.
The correction alone would have left about 200 MW to fade at night, which is a ramp of 3 MW/s.

In six runs of two of those scenarios, no step preceded the trip, and 99 to 100% was shed. Six studies have the same records as before.

**Test.** `FrameBuilderTest.RelaysThatStartLateCauseNoStepOfTheTabledLoad`.
