# A slow store made healthy breakers count as failed

An independent model tester of clients' histories found it by reading, and a test with commits of 0.9 s reproduced it.

A step of a restore or manual shed expired 0.75 s after it was planned, and its orders may be sent only after its commit.
With slower commits no order was ever sent. After four attempts the feeders were marked as failed, so a restore was
refused, and a manual shed passed over the cheapest feeders.

A step now lasts longer by the latency of the last commit. Doubling the timeout with each attempt was rejected: it would
slow the search among stuck breakers on a healthy store. Test: `Commands.StepsReachTheirBreakersOnASlowStore`.
