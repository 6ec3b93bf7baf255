# The breaker tracker as state machines, and its exploration

**Problem.** `BreakerTracker` had 35 members, 17 of them timestamps, and no phase. The pulses were timed inside the Modbus thread, so a
second protocol would have had to copy the interlocks, and no test could reach them without a socket.

## Design

| Option | Result |
|---|---|
| One machine for the whole breaker | Not built. Count, command, lockout, contact, counter and cause vary independently, so it would have over 1,000 states |
| Seven small machines, and a tracker that only routes events | Chosen. Six members of `BreakerEvidence` depend on nothing, and the machines that draw conclusions only read them |
| A driver that is given commands and checks them | Rejected. Each protocol would repeat the interlocks |
| A driver that asks its port for the next permitted write | Chosen. It suits polls and events, and the check comes at the last moment |

The rewrite came first, with no change of behaviour. The old and new trackers were given 200,000 random histories of 500 steps, with 4.3
million writes, and no output differed. Changing one constant of the old one by 20 ms made 303 of 5,000 differ, so the comparison is sensitive.

## Exploration

`tests/devices/exploration` copies the whole model at each branch point. States are not merged, because they hold absolute times. The
relay repeats its close order blindly, so the gateway must keep the invariants alone.

| Disturbances | Histories for each of 12 wirings | Time for each |
|---|---|---|
| 2, in CI | 100,000 | 1.7 s |
| 3 | 14 million; 7 of the wirings were run | 4 to 13 minutes on a busy machine |

It found these faults in the previous logic, all now fixed:

| History | Fault | Fix |
|---|---|---|
| The device stops answering, and a crew closes and opens | The close was written on a reading up to 0.5 s old | It waits for a poll |
| A crew opens, the gateway dies, and a trip is posted | The successor attributed the opening to a trip that nobody wrote | A poll or the load must show the breaker closed after the write |
| The same, with a slow read | The predecessor's sample was taken for the time of its poll | Two sample periods are subtracted |
| A device outage hides the trip, and a crew closes and opens with the stream down | The second opening passed for late contacts of the first | Without a counter, contacts 0.3 s late need a name |
| A named restore just as an outage ends | A delayed sample dated the end of the gap too early | Samples before the poll's request are unknown |
| The leader's confirmation follows a saved closing | The saved count was lowered, and stayed unsaved until the next movement | It never falls |
| A crash before a pulse is saved, and another command replaces the one that began it | The coil stayed on | The successor resets both coils |
| An empty disk, an unread cycle, and a failover before the inherited baseline is saved | The opening was never counted | An unknown count is unsaved until that baseline is. Waiting only while the counter was ahead left 7 histories |

**The last two histories.** With a counter, 2 of the 14 million lost an opening from the log: a host starts with an empty disk, its gateway dies
before it has saved the leader's baseline, and a crew closes and opens the breaker during the failover. The successor took its count from the process bus,
and so never asked the leader. A gateway that starts with no baseline now always asks, and the answer replaces a baseline that it has taken meanwhile.
It reports no counter until then, because the report would overwrite the leader's. This replaces the last fix in the table, which covered only unknown counts. With three disturbances, the six wirings that have a counter now break no invariant.

Eight faults that are planted around the shipped code are each found with two disturbances.

**A wrong guess.** The ninth planted fault erased the saved close pulse, and nothing broke: a restart without a counter also makes the
breaker unobserved. It was replaced by one that releases the lockout.

**What the invariants permit.**

- An opening between a device's newest possible poll and the write. No gateway can see it.
- With `interlocked`, an opening in the trip's own interval, which the wiring covers.
- With a name and no counter, a cycle in a gap of up to 0.5 s. Cancelling the name at every gap of 60 ms would make a slow device unrestorable.
- A second pulse after an unanswered one, if a counter shows no movement.
- A coil that stays on after a host loses both its disk and its memory. Resetting every coil at each start would write coils in shadow mode.

The model has no late contacts or counters. `FastReclosingTest` covers those.

## A trip coil that was written 7.6 s late

One run of a device test on one core showed this, counted from the loss. Four more runs on one core each did not, and its logs are gone. A later
round or a relay's retry can give such a time, and runs with failovers had such rounds at 1.3 s. But one real path existed: the thread
read the clock, took three locks, and wrote with no second check. `WritesNoTripThatExpiredInAStall` stalls it for 7 s at each reading
of the clock. A stall between the last reading and the system call remains possible, and the standby kills a process that stalls as a whole.

## Ranks skipped at a failover

Eight runs killed or stopped a gateway 20 to 110 ms after the loss. None skipped a rank; four that were timed took over in 5 to 33 ms. Only a
takeover of over 0.14 s does, as in [trip-at-gateway-failover.md](bugs/trip-at-gateway-failover.md). That is not fixed: by then the fleet is replacing
those feeders, and a late write would add to the replacement. The expected failure that asked for such a write now asserts that there is none.
