# Limits that no change can remove

A model's review of the project's own records listed these. In each of the first seven, two histories look the same to
every node and need different actions.

| Limit | Why |
|---|---|
| A cold start waits for every store member | Disks A (old image) and B (which missed a write that A and C confirmed) equal those of a history without that write. Only C tells them apart |
| Restore is refused if every open feeder's relay or breaker has failed | No other device can close the breaker. Accepting would promise a closing |
| A breaker is unknown while no relay of its substation can write | Showing it open reports an opening that is not durable; showing it closed is false |
| A host that loses power before a relay's write loses that opening's cause | Neighbours see the same contacts as for a crew's opening. A write before the command would put a disk on the trip path |
| Without `counter_point`, an opening that is reclosed while unread is not logged | Every reading equals that of a breaker that stayed closed |
| A view trails a lost substation by 1.5 s; a block takes up to 35 s | A silent relay may be slow or cut off. One that is cut off must keep using its table for 25 s |
| A cut-off coordinator accepts a revoked token until `apply` runs there | No message reaches it. Views must not depend on the store |
| A manual shed of one feeder over 2% of the load passes 50.2 Hz | A feeder opens whole |
| A command sent while every server is down never applies; an incident's last samples die with every coordinator; a crashed plant loses an unreported opening | Nothing had confirmed them |
| An order outlives an abort by 0.5 s | A datagram cannot be recalled. The time is its expiry |
| C37.118 and Modbus are unauthenticated | The devices' protocols have no authentication |

One is a choice, and loses no opening. A finite store needs some capacity; see [full-audit-refusals.md](bugs/full-audit-refusals.md).

## Device histories that give the same inputs

Each row is a `KnownIssue` test. The gateway or relay gives the first history's answer, and any other answer would be wrong for it.

| Inputs | First history | Second history |
|---|---|---|
| A trip is acknowledged, and the load stops 60 ms later | The trip opened it: restore it | The trip failed, and a protection opened it: never close it |
| Closed before and after an outage, with no counter and no samples | It did not move: log nothing | It opened and reclosed: log one opening |
| The same, and a counter goes from 57 to 1 | A replacement device has its own test operation: log nothing | The counter was reset, and counted an opening: log one |
| Closed before and after an outage in which the whole load stops for 0.4 s | It opened and reclosed: log one | A downstream recloser operated: log nothing |
| With no counter, the whole load stops for 0.3 s, flows for 0.04 s and stops; then the contacts read open | It opened twice, and its device scans its inputs every 0.4 s: log two | A downstream recloser operated first, and the contacts are prompt: log one |
| A spontaneous PMU's load is 20% higher after 2 minutes of silence | The load rose: use the samples | The PMU restarted with another scale: discard them |
| 52a drops, with no 52b, counter or load | It opened: log one | The contact failed: log nothing |
| A successor finds a trip that expired 120 ms ago | Higher ranks have replaced it: do not write it | They have not: write it |
| A relay starts with an empty disk and no network, and frequency falls | It is new: open on its fixed stage | It was protected: stay closed |

## A datagram that is accepted twice

The second copy reaches a process that has restarted, so only effects that outlive a process matter. By reading, each is
keyed: a log record and its acknowledgement by feeder and count, a shadow trip by its time, and a breaker command by the
operation count, with an expiry. A gateway takes the larger of two counts. To everything else it is a first, late copy.
