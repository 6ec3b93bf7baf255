# A leader that could not serve the relays kept leading

An independent model tester of the trip path dropped the leader's packets to the concentrators. Tables committed but never arrived, and a
trip reached 48.65 Hz. Eligibility needed only summaries from one concentrator.

A leader now resigns if it hears a minority of the concentrators, or most relays miss its tables. Each node does so once until relays are served
again, so a fault that affects all costs up to one election for each coordinator. Test: `LeaderWhoseTablesDoNotArriveResignsWithoutALoop`.

A review found that relays which receive nothing made all three resign in turn: a study's gap between tables rose from 0.81 to 1.71 s.
No leader can repair those links, so it now stays if the concentrators count new slices. Test: `LeaderStaysIfOnlyTheRelaysMissItsTables`.

That exception undid the fix for a coordinator that has moved to another host, as a rerun of an independent model tester's
script showed. Its tables arrive, but relays that await their update lack its new key: all were on fixed stages, and a
trip reached 48.59 Hz. A relay now reports a signature that it rejects, and the leader resigns for even one such relay.
Relays of 0.2.0 do not report it. Tests: `LeaderResignsIfARelayRejectsItsSignature`,
`ReportsATableWhoseSignatureItCannotVerify`.

A tester then paused both other coordinators. The moved one was elected again, and stayed after they returned. It now
resigns every 5 s until another has led (`RejectedLeaderResignsAgainWhenOtherCoordinatorsReturn`). While it is
alone, there is then no leader for 4 of every 9 s.
