# A loss just after every server restarts

**Problem.** 23 of 32 `server_restart` scenarios broke. In three traces the first table came 2.3 to 3.5 s after the restart, most of it the store's start.
A concentrator with no table and model discards its samples, so a small loss was never shed, and a large one was shed out of order by relays deciding alone.

| Option | Result |
|---|---|
| A coordinator resends its last table without a lease | Not built: it helps only if a coordinator survived |
| Keep samples until a table arrives | Not built: relays have acted alone by then |
| Cache in the runtime directory | Not built: the supervisor removes that when it stops |
| **Cache the table and model in the data directory** | **0 of 32 break** |

The files carry a hash, are written on another thread, and the table is ignored after 20 s. They are used only after 0.7 s of steady reports, because a summary would
stop relays that are already shedding alone. Cached slices are never forwarded to relays.

**Left for [a later fix](bugs/servers-stop-between-rounds.md).** If every server stops 0.5 to 1 s after a trip, between two rounds, the shed can stay short (`faults` 70002099, 70002858, 70003058). The contract covers
a total outage only from before the trip, but the independent checker flags it, so the profile still draws it.
