# Closings are logged

**Problem.** The log held only openings, so nobody could tell how long a customer was off.

**Key.** A breaker counts only its openings. Closing N ends opening N, so it exists if the counter is above N, or is N and the
breaker is closed. That gives a closing the same idempotent key as an opening, and the same recovery from an empty disk.

| Option | Result |
|---|---|
| The leader logs the closings that it ordered | Rejected on paper: it misses a crew's closing, and any while the store is down |
| A closing time inside the opening's entry | Rejected on paper: an entry that an archive has already saved would change and then be trimmed |
| A flag in the record, and the opening's `cause` field | Rejected on paper: a coordinator that does not know the flag would take `operator` for the opening's cause, and restore it |
| A `Closing` inside a record with the opening's key, and a second instance of each log class | Chosen. `BreakerLog`, `LogQueue`, `LogWriter` and `EventLog` are shared, and `/log` is unchanged |

**Reports do not wait for the record.** An open position is withheld until its record is synced. Doing so for a closed one would
leave a reclosed feeder unarmed behind a failed disk. The record itself is sent only once it is synced.

**Cost.** One more sync for each closing. After the upgrade, each earlier closing is logged once, with no time or cause. A trim
keeps an opening while its timed closing remains, because the duration needs both.

**Limit.** If the feeder's own relay was dead, a neighbour gives the time, and the cause stays `unknown`.

**Tests.** `ClosingLogTest`, `ClosingLog`, `OperatorCommands.ClosingsShowTheOutageAndAreArchived`.
