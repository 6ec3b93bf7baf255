# `DevicesRealTime.Commissioning` and `MixedProtocols` failed now and then

**Found by** CI, which refused a submission, and by the authors, in 1 of 7 runs on 4 cores.

**Method.** Both tests were repeated at the same time on 2 shared cores, often beside a third deployment. CI gives each test
4 cores. A temporary trace gave the reason for each `unobserved` mark, and the threads of each gateway that was killed.

## Commissioning: every shed feeder was `unobserved`

It failed 5 of 12 runs. The failover was not the cause. In both traced failures, one Modbus poll took about 65 ms: once just
after the openings, and once 2 s later. Its breakers have no counter, so a span of over 60 ms can hide a crew's closing and opening.

- **In the product,** that rule ignored the 0.24 s in which no breaker recloses, except for the one poll that showed the
  opening. Those are the busiest moments of a host. It now counts from the last closed reading, whichever poll is late:
  `UnobservedBreakerTest.PollingGapHidesNoReclosingWithinTheDeadTimeOfTheOpening`.
- **In the test,** the software devices ran at a lower priority than the hosts, on the same cores. They now have real-time
  priority if the test may set it.

The two changes were not measured apart. With both, it passed 31 of 31 runs.

## MixedProtocols

CI's log is lost, so the cause of that one failure is not known. Three of 14 runs failed here before the last fix, each beside
a tester's script with real-time priority. One lost the store for over 8 s. In one, starved gateways were killed repeatedly and no
restore was accepted. In the third, a takeover took 1.3 s.

- **In the product,** [a takeover waited for a thread of low priority](slow-gateway-takeover.md), and
  [a trip before the first poll lost its cause](trip-before-first-poll.md). Either fails this test.
- **In the test,** the hosts had no real-time priority even as root: it entered a user namespace, and the machine did not let
  it raise its limits first. Gateways then stalled for 36 ms under load, and their standbys killed them. A privileged test now
  enters only a network namespace.

After these it passed 24 of 24 runs.

## Wrong guesses

- That the failover at the trip made the feeders unobserved. The trace showed the new gateway polling 240 ms before the trips.
- That the check of a GOOSE interface waits for the kernel's routing lock. It takes that lock only to bind a new interface.
- A wait for the start of the trip pulse, in place of a coil that is on, cannot miss the pulse. It was undone, because the
  gateway could then be killed after the pulse. It was in place for 15 of those 31 runs, and 21 of those 24.

## What remains

With no real-time priority, and both tests on the same 2 cores, MixedProtocols passed 6 of 6 and Commissioning 5 of 6. In the
failure a starved gateway was killed 8 s after the shed, and a failover makes a breaker with no counter unobserved, as intended.

`DevicesRealTime.Goose` once shed 23.3 MW for a loss of 20 MW, in 1 of 3 runs with bursts of competing load that took 25 to 35% of each core.
Its check of the trip, which two other tests share, pauses the gateway of half of the relays at the loss. It normally sheds 20.4 or 21.5 MW, and allows 22.0.
In that run one substation's newest sample was 122 ms old, one of its feeders stayed closed, and three later ranks opened. The cause is not known.
It did not recur in 32 trips under a continuous load of 30%, or in 24 with that substation's stream silent for 60 to 330 ms. Half of each used the programs
from before the latest changes of the reserve, with the same results.
