# Table age, commit time and view age across a failover

## Problem

With the store leader, the coordinator leader and a concentrator killed at a trip, three p99 targets
were missed: table age 1,881 ms for 1,500, opening to commit 2,215 ms for 250, and view age 411 ms for
250. Table age was 1,621 ms even with healthy servers. `docs/storage.md` has the budgets.

## Result

p99 in ms from `zomara bench --profile PROFILE --count 4` on seeds 730004, 730008 and 730012, with the
two commits alternating on one 4-core virtual machine. They also differ in changes to the relays.

| | `relief`: `b209cc6` | `f000ca4` | `relief_servers`: `b209cc6` | `f000ca4` |
|---|---|---|---|---|
| Table age | 1,582 | 1,146 | 1,765 | 1,166 |
| Opening to commit | 169 | 173 | 1,477 | 193 |
| View age | 220 | 145 | 298 | 138 |

Six later runs of each profile on `c8c9f7d` gave 1,241, 205 and 138 for `relief_servers`, and 1,125,
**260** and 150 for `relief_storm`.

On two of those cores all three targets are missed in `relief_servers` (1,859, 1,692 and 787 in six
runs): the trip path takes both cores, and even a loopback TLS handshake took over 0.5 s. In 24 such
runs there was no false election. In `relief` on two cores, one of six runs on `f000ca4` broke the table
and view promises. The same seeds held on `fde1d77`, with a worst view age of 1.39 s.

## Elections

Shorter timeouts were rejected without a trial, because servers stall for hundreds of milliseconds on two
cores. A killed process needs no timeout: its host resets its connections and refuses new ones, which
load cannot imitate. Each server holds an idle connection to its peers for that.

- **The store.** etcd has no call that starts an election without the leader. Its peer port does take
  `MsgTimeoutNow`, with which a leader hands over, so the supervisor sends that to its own etcd.
  etcd 3.4.23's source shows that this path skips the check for unapplied membership changes, so the
  supervisor makes it. By itself: leader killed to the next commit, 75 ms, from 650 ms.
- **The coordinator.** An exited leader's lease needs no wait. A forged reset would shorten the lease, but
  the compare-and-swap would still fence every write. Letting followers append to the log was also
  considered. It would cover a paused leader, but not tables, and every write would need a conflict path.
- **Resends.** Followers dropped log records, and a relay resends after 0.1, 0.3, 0.7, 1.5 and 2.3 s.
  Followers now keep them. This and the previous change were not measured apart.
- **Timeouts still ran in series** when a store election hid the leader's last write: followers counted
  from when they saw it. They now count from its submission plus one poll period.

With both leaders paused, one real run had a gap of 1.86 s between tables.

## Table age

The miss with healthy servers was not the storm. A relay that had just died stayed armed for 1.2 s, a
table is as old as its oldest report, and the next came 0.8 s later. A shorter period would cost every
relay another signature check, about 0.1 cores for each table a second at 460. Only such a table is now
replaced early, and the report timeout is 1 s. That gave 1,200 ms, from 1,582, in nine alternating runs. On an overloaded host, late reports then caused a table every
0.24 s for 8 s, which added to the load. Early tables are now limited to one in 2 s.

## View age

The guess was unsynced openings, and a status with each neighbour's record was added for them. But old
views were spread over the whole run. A dead relay's breaker is read from its neighbours' statuses, and
with one concentrator and dead neighbours those came 200 ms apart. More statuses would cost every relay
datagrams. Each report instead carries two bytes, the sum of its substation's breaker movements, and an
unchanged sum rereads every breaker: p50 74 ms and p99 210 ms in five runs, from 169 and 300 ms in nine.

## Other faults

- **A slow store confirmed nothing.** On one-core servers in a storm, no table was committed for 11.7 s,
  apparently because each attempt passed the fixed 520 ms deadline. The deadline now grows to 2.4 s.
- **Commit times were too early.** A repeated write was dated at most 0.6 s after its first attempt.
- **A backward wall-clock step stopped reconnection.** With five steps of an hour and store members
  restarting, the coordinators lost the store for the rest of a real run. gRPC's reconnection timer has
  its own thread. The first test passed without a fix, because that thread reads `gettimeofday` and the
  test shifted only `clock_gettime`. Calls now reset the backoff themselves, and the same run holds.
- **A rejoin that once took 9 s after a full disk was not reproduced.** Six took 0.9 to 3.3 s, mostly the
  3 s retry interval, and 70 rejoins from a snapshot at most 1.55 s. That interval plus etcd's 6 s
  announcement retry would fit, but is a guess.

Seven of the new guards were removed together, and each failed its own test: the takeover from an exited
leader, the dating of a hidden write, the growing deadline, early replacement, the old table of a reporting
relay, the committed log confirmation and the deferred view.
