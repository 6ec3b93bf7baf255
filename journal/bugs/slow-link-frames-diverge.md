# On a slow link, a substation's frames grew until its relays were unheard

**Found by** an independent tester, with no fault: 6 units or 40 feeders at a substation, and `link_kbit_s = 64`.

**Causes.** A study that printed the time of each frame showed three, of which reading had found the first.

1. A frame waits until the link has carried the previous one, and then holds every sample since. Nothing bounded that loop.
2. A frame that exceeded a datagram was split by time, so both halves repeated the history of every meter.
3. Requests for a model passed without limit. Once a claim on the transfer lapsed, each relay sent its own, at 2.6 kbit/s.

**Fix.** A frame covers at most 0.5 s, and is split by meter. Requests get 30% of the link. A rate that cannot carry a substation's samples, or
of which its tables would take over half, is refused with the substation's name. The concentrators' timeout for a report counts meters too.

Median and longest time between frames in a study, in seconds:

| Feeders, meters, kbit/s | Before | The 0.5 s limit alone | With the split by meter | Now |
|---|---|---|---|---|
| 12, 6, 64 | 1.4, 4.9 | 0.64, 1.0 | | Refused |
| 12, 16 (15), 128 | 1.5, 4.4 | 0.64, 0.83 | 0.34, 0.57 | 15 meters are accepted |
| 12, 30, 256 | 2.3, 5.8 | 0.68, 0.87 | 0.18, 0.31 | Accepted |
| 40, 1, 64 | 0.75, 2.2 | 2.5, 9.7 | | 0.74, 1.1 with the share for requests; refused |
| 14, 1, 48 | 0.33, 0.97 | 0.33, 1.0 | | 0.31, 0.78 |

**Why a refusal.** A meter adds 4.5 kbit/s up, so six and three reports for each sample leave 64 kbit/s almost nothing for the rest of a frame.
A feeder's row adds 1.1 kbit/s down. With 32 feeders at 64 kbit/s, or 64 at 96, the model outlasts the relays' wait for it, and all fetch it at once.
Those two cases showed healthy breakers as unknown before, and did not arm in 60 s with the requests limited.

**What failed.** A share of 10% for requests, with claims that last longer on slower links, armed nothing at 64 feeders and 128 kbit/s: the one relay that
made progress lost most of its requests.

With 30%, a second tester found that 29 feeders at 64 kbit/s armed in 70 to 130 s, against 20 to 30 s before. The first guess, lost requests, was wrong, and longer claims made it worse.
A trace of the downlink showed no room for the model: a substation with several slices got each of them three times, because the two backup copies were separate messages.
The flood of requests had probably hidden that, since backup copies go only to relays whose reports are fresh. The copies now share the slice's bundle, and every case up to the refused rates arms within a study's 60 s.

**Cost.** 59 to 64 feeders at 128 kbit/s passed a study and are now refused. On real processes, that case had shown a healthy substation as unknown for 10 s.

**Tests.** `ForwardingTest.BackupCopiesOfASliceCanShareItsBundle`, `FrameAssembler.LimitedLinkCarriesAtMostHalfASecondOfEachSource`, `FrameAssembler.SplitFramesDivideTheMetersAndNotTheirSamples`,
`UplinkSchedule.RepeatedRequestsDelayNeitherFramesNorLogRecordsForLong` and `ScenarioParser.RejectsALinkThatIsTooSlowForASubstation`.
