# Older data replaced confirmed writes in four recoveries

**Found by** a reading of this journal's limits ([stale-history-wins.md](stale-history-wins.md), [omitted-leader.md](omitted-leader.md),
[failed-founder-outranks.md](failed-founder-outranks.md), [renewal-removes-members.md](renewal-removes-members.md)). Each was then reproduced on real members.
A wrong clock was reproduced by the term that it leaves in a log.

| History | Before | Now |
|---|---|---|
| An omitted founder's clock was ahead | Its log won the next cold start, and the key was lost | The others win |
| A log's term is ahead of the clock at `store restore` | The restore was silently dropped | It applies |
| `store restore` on a member that `start-without` had omitted | The clocks decided | The store waits, and prints both choices |
| An omitted founder returns with an old disk, and the third member is down | They served, and the third member replaced its data | The old disk waits for the third member |
| The same, but the founder had `--accept-data-loss` | The same | They serve with a loss mark. The third member keeps its data and waits |
| The founder fails during `start-without`, and the member that promised loses its disk | The failed founder won the next cold start | It loses |
| Five members become three, and a kept disk is old | The store started without the key and without a mark | It waits for `--accept-data-loss`, and marks the loss |

**Cause.** One number, the Raft term, ranked all logs. Founders that cannot see each other have no evidence for its order, so they took the time of day.
The term also rose when a log was sealed, although that founding might never confirm a write.

**Fix.** Each restore and each start without a member has a random id. member.toml lists the ids that its data continues or has knowingly replaced.
An id is pending until a majority has joined, because no write is confirmed before that. A disk whose established ids include every other disk's wins,
and terms rank only equal sets. If no disk includes the others, only an operator's `--accept-data-loss` discards one.

A founder also publishes the boot ids of the members whose disks it compared. A member that has restarted since may have an old disk, so it does not give
that founder a majority while another member is absent.

A voter published the term 0 whenever its etcd did not answer within 0.5 s, which hid it from the comparison of terms. It now keeps its last term.

An independent tester of this fix found two regressions with five members:

- An id was first established once any second member had joined. Two members that never served then outranked three that went on confirming writes.
- The founder kept the boot ids after it had served. A member whose rejoin failed once then waited for the two omitted members for ever. They are now cleared.

**Limit.** After `start-without --accept-data-loss` on a minority, the others may in fact still serve. If everything stops before that minority has rejoined,
its log won by its term. That was later fixed: see [minority-history-wins.md](minority-history-wins.md).

**Why three disks of five cannot decide.** Members 0 and 1 stop, 2, 3 and 4 confirm a write, and disk 2 reverts. Disks 0 to 2 are then the same, bit for bit, as if
all five had stopped before that write.

**Rejected,** on paper.

- A counter in place of the clock: two founders that cannot see each other take the same number.
- Preferring the history on most disks: an omitted founder and one old disk are two of three.
- A record of a clean stop as evidence for a renewal: a member cannot tell a stopped peer from a cut-off one that goes on to serve.

**Cost.**

- A renewal from five members to three needs one command, and raises `store_rolled_back`.
- A restore on an empty disk needs a second command if the other disks have been through a `restore` or `start-without`.
- If one member fails and another restarts in the second between a founding and the first join, the store waits as at a cold start.
- A join has one more call. A disk of an earlier build has no ids and competes by term, but a step of a founding's size in its term is a conflict.

**Tests.** `HistoryRealTime.*`, each of which failed before, and `HistoryRules.*`. For the regressions,
`FiveMembersRealTime.FoundingOfTwoMembersReplacesNoWriteOfTheOtherThree` and `FiveMembersRealTime.ThirdOfThreeVotersRejoinsAfterAFailedAttempt`.
