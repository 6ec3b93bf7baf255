# A round listed only 500 excluded relays, and the others opened beside their replacements

**Found by** an independent tester. With no backup trip and 520 of 1,200 relays unheard, 48.6 MW was shed for 36. A fleet of over 5,000 relays reaches that within the fault budget.

**Cause.** `make_summary` cut the list to fit a datagram, while `select_rank` had replaced every entry. For the same reason, a split whose smaller islands had about
1,100 substations sent no summary at all.

**Fix.** Both limits are gone. `ControlChannel` sends a message that exceeds a datagram in up to 255 fragments, which holds every feeder of the largest grid twice.
A summary for a relay host is already trimmed to that host's feeders, so fragments are normally needed only between concentrators.

**Options.** A shorter encoding cannot bound the size: 10,000 of 100,000 feeders need 6 kB. Parts that each cover a range of feeders would survive the loss of one,
but a relay of an earlier release would take a part that omits it for an order to open. It counts a fragment as malformed.

**Cost.** A fragmented summary is lost with any fragment, until its next repeat. Each relay of a host with over 1,200 excluded relays gets its own copy.

A test that every message of 50,000 relays fits a datagram had passed only through the truncation. It now requires that of all but the summary, which must take two fragments.

**Tests.** `SelectRank.ListsEveryFeederThatItReplaces`, `ChannelTest.MessageLongerThanADatagramArrivesWhole` and `GatewayTest.SummaryThatExceedsADatagramReachesEachRelayInFragments`.
