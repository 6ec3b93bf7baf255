# A coordinator showed "last known closed" against its own log

An independent model tester of clients' histories found it by reading. A follower that heard no concentrator during an
opening, and then found the substation unreachable, kept its older reading. Its totals omitted the feeder, although the
committed log listed the opening.

A reading that precedes a logged opening now yields to the committed list of open feeders. The times are compared as well
as the counts, because a counter that was reset stays below the log's.
Test: `Commands.LastKnownPositionIncludesAnOpeningThatOnlyTheLeaderRead`.
