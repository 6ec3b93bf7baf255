# A leader that could not serve the relays kept leading

An independent model tester of the trip path dropped the leader's packets to the concentrators. Tables committed but never arrived, and a
trip reached 48.65 Hz. Eligibility needed only summaries from one concentrator.

A leader now resigns if it hears a minority of the concentrators, or most relays miss its tables. Each node does so once until relays are served
again, so a fault that affects all costs up to one election for each coordinator. Test: `LeaderWhoseTablesDoNotArriveResignsWithoutALoop`.

A review found that relays which receive nothing made all three resign in turn: a study's gap between tables rose from 0.81 to 1.71 s.
No leader can repair those links, so it now stays if the concentrators count new slices. Test: `LeaderStaysIfOnlyTheRelaysMissItsTables`.
