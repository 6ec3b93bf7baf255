# Summaries with no round stopped relays from deciding

**Found by** removing guards ([guard-removal.md](../guard-removal.md)): with rounds removed, the largest trip reached 48.465 Hz.

**Cause.** Any timely summary inhibited the standalone scheme, whether or not its sender could size the loss.

**Fix.** A relay decides alone once every summary has reported an emergency for 200 ms, the reported frequency is under
49.19 Hz, and no round has come. A round ends that. The test uses the concentrators' frequency, so that one wrong sensor cannot
release its relay. The first version let one concentrator release it, which the test of stage blocking caught.

**Failed attempt.** Letting a reconnected relay complete a shed that it had begun alone changed none of 12 short outages, and was removed.

**Cost.** None while rounds come. It is a backstop: it acts late, and with no exact order.

**Test.** `Protection.DecidesAloneOnlyIfSummariesReportAnEmergencyWithNoRound`.
