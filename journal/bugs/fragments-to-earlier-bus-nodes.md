# An online upgrade on limited links left the whole fleet on fixed stages

**Found by** an independent tester, who upgraded the servers from `9bd5127e` with `link_kbit_s = 256`. After 30 s no relay had a table, and a trip reached 48.61 Hz.

**Cause.** Concentrators sent tables and models in fragments whenever the key was set, and an earlier bus node cannot join them.

**Fix.** If a relay keeps reporting and takes none of the fragmented tables of 4 s, its substation gets whole messages for 2 minutes. A flag in the report would be exact,
but an earlier concentrator rejects a report with an unknown flag, and a server's host with relays is upgraded while the others still run one.

**What failed.** The first fix took any relay's new version as the substation's receipt. A second tester found that from 30 feeders a short second slice travels whole,
and its relays then hid the others' loss.

**Cost.** An earlier host misses about five tables every 2 minutes, and keeps using its last. If its slices are short enough to travel whole, a model's fragments can still be lost unnoticed, and its relays keep their last model. After an outage of the downlink, a round can wait behind a whole table for those 2 minutes.

**Test.** `DownlinkSchedulerTest.HostThatTakesNoTableInFragmentsGetsWholeOnes`.
