# Store membership after a restart

## Problem

Raft assumes that a disk keeps what it has acknowledged. A member that returns with an old or empty
disk can form a majority with a lagging member, and confirmed writes vanish. The disk itself cannot
show that it was rolled back.

While the others have a leader the answer is simple: remove, add as a learner, catch up, promote. The
decision was about the cold start, when they have none.

## Options

Options 1 and 2 were rejected by reading etcd 3.4.23's source, and were not built.

1. **Restart the best bare majority on their own disks.** Power can fail in the middle of a rejoin,
   when the membership is two voters. If one of those two disks is then lost, the surviving identities
   have no quorum. It would also need separate paths for the first start, a lost member and a restore.
2. **Start each etcd in isolation and ask for its position.** etcd serves no client until it has a
   quorum, and its status gives the commit index, not the last index.
3. **Read the write-ahead logs, and run `--force-new-cluster` on the best.** This loses data: the flag
   discards entries past the recorded commit index, which on a follower lags behind. With the leader's
   disk emptied, 99 of 100 confirmed writes came back, in 5 runs of 5. On a learner's log etcd panics
   with "removed all voters".
4. **Option 3, after sealing the log** (chosen). The supervisor appends one entry that promotes the
   member, in a term above every term seen, and a record that commits the whole log. Committing
   unconfirmed entries is allowed, since their clients were told that the outcome is unknown.

Option 4 makes the first start, a cold start, a lost member and a restore one path: one founder, and
everyone else rejoins. Its cost is about 200 lines that depend on etcd's log format.

## What each guard is worth

Each was removed alone, and the named test was run on real etcd.

| Guard removed | Test | Result |
|---|---|---|
| Wait for every member (a majority sufficed) | `OldDiskDoesNotVoteWithLaggingMember` | 0 of 100 confirmed keys |
| The same | `DisksFromBeforeFirstStartDoNotBootstrapAgain` | 0 of 10 |
| Sealing | `ColdStartSurvivesLossOfLeadersDisk` | 99 of 100 |
| Sealing | `LearnerFoundsClusterWithWritePastItsCommitIndex` | etcd panics |
| Client port closed below a majority of voters | `SingleVoterConfirmsNothing` | One member answered alone |

One guard comes from reasoning, and `JoinerAsksOnlyTheLeaderForItsIdentity` tests it: a joining etcd takes its identity from the first
peer that answers, so it may reach only the leader until its log exists.

`RandomFaultRealTime` increments a counter while disks are damaged and members are killed, paused and
isolated during recovery. Seeds 0 to 19, on 3 and on 5 members, lost no write. When 36 of these
clusters shared the machine, two were cut off by an outer limit of 38 s; both passed when run with
fewer neighbours. SIGKILL keeps the page cache, so these runs do not test the loss of unsynced writes;
`tools/faults/check_store_history.py` does. See slow-rejoin.md for the two slow runs.

## Forwarders

etcd accepts `unixs://HOST:PORT` peer URLs and dials them as relative paths. Each supervisor owns those
sockets, so it carries all of its member's traffic. That gives isolation in either direction without
root, the closed client port and the peer restriction, and production runs the path that is tested. The
cost of the extra hops was not measured separately; a whole commit takes 2.7 ms.

## Failures and wrong guesses

- **Simultaneous joiners.** The guess was that the second gets "too many learners". About half the time
  Raft dropped its change silently instead, and it waited out a 1.5 s timeout. Members now take turns
  by index, and the second follows about 0.15 s after the first.
- **A rejoin from a snapshot took 6.1 s**, against 0.15 s from the log. etcd serves once it applies the
  entry that announces it, and retries after 6 s, so the entry evidently arrived inside the snapshot.
  Restarting the learner once, 300 ms after its log is complete, made it 0.75 s. Only a test with more
  than 1,000 entries showed this.
- **Failover through a follower.** After the leader died, followers still named it, and each request sent
  to them cost a whole timeout: mean 1,052 ms and worst 1,424 ms over 10 kills. Holding requests until
  a leader answers gave 687 and 987 ms, and in a second run 653 and 857 ms. Followers are used only
  after 1.2 s without a leader's answer.
- **A segmentation fault at exit**, in 1 of 18 test processes, inside libcrypto on the main thread after
  the test had passed. OpenSSL's exit handler and gRPC's shutdown are now both disabled, and it has not
  recurred.
- **Defragmentation never started on an idle store**, because etcd counts compacted pages as free only
  after later writes. With 5 writes a second, a 109 MB file shrank to 70 kB within 34 s.
- **etcd removes a stale peer socket but not a stale client socket**, so the first restart failed.

## etcd 3.5

With 3.5.16 no member joined, and the peer port answered in plain text. Its `newListener` (`client/pkg/transport/listener.go`)
returns a Unix listener before it applies TLS.

Terminating TLS in the supervisor would need a second proxy mode. etcd now listens for peers on loopback TCP, with the same flags
for both versions. All 23 real-process store tests pass on 3.4.23 and on 3.5.16. A running cluster kept its log through an upgrade
from one to the other, member by member and by a cold start.

A member that is killed every 1.6 s serves most of the time, because it rejoins in 0.5 s, so a liveness check alone misses a crash
loop. A member therefore counts as failed for 10 s after it joins.
