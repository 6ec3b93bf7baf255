# Alarms and last known figures

Each coordinator kept alarm times in memory, and listed only conditions that held. A restart reset
the times, a second trip kept the first one's, and an alarm that cleared unseen left no trace.
Isolating open feeders took them out of the shed total, down to a grey 0.0 MW.

No option here was chosen by measurement.

| Choice | Rejected | Reason |
|---|---|---|
| The leader commits one record for each alarm, and each coordinator merges its own conditions in | Show only committed alarms | A store outage must raise alarms too. They are committed after it ends |
| A history of occurrences, merged within 10 s while unacknowledged | A log of raise and clear events | A shed spreads over several evaluations, and one intermittent relay would fill the history |
| A bitmap of active feeders, and 100 names | The list of feeders | Four alarms over 50,000 feeders are 25 kB instead of 530 kB in each write |
| Conditions of the first 15 s are shown, and committed when they clear or start-up ends, unless a measurement dates them | Commit everything | Every start would leave alarms for nodes that were not up yet |
| `shed_mw` includes last known load, and new keys say how much | A separate total only | Existing clients and metrics would keep showing the wrong zero |
| After a restart, the committed `load_shed` alarm supplies unread positions | The event log | The log has no closings |
| The CSV's byte-order mark is requested, as the console does | Always send it | It changes the first column's name for existing scripts |

## Naming the unit within 2 s

Telemetry is scanned once a second and arrives 1 s late, so it alone can take the whole 2 s. Alarms are
therefore evaluated as soon as a unit's status changes: two real trips reached the screen in 1.85 and
1.99 s. Until then `load_shed` names the unit that most relays identified, as a suspicion. That took
0.54 s in the one trip that tested it.

## What only screenshots showed

- With every relay isolated, the frequency chart stopped and still looked live.
- The shadow banner depended on shadowed MW, so it vanished when the shadowed feeder was open.
- A refusal said `mw = 700`, the API's key, and stacked notices covered the field check's button.
- A restarted coordinator listed every concentrator as unreachable before its first summaries.
