# Five members confirmed a write on two disks

**Found.** An independent model tester of the operator's tools lost a tag with two of five disks.

**Cause.** Three voters may serve, and their Raft quorum is two.

**Fix.** With five members the client reports a response only when three members have applied its revision in its term.
etcd syncs an entry before it applies it (`shouldWaitWALSync`, which 3.4.23 has).

**Rejected.** Serving only with four voters stops the store after two lost machines. Placeholder voters race with
concurrent rejoins, and the client port closes up to 0.5 s late.

**Cost and limits.** One round of status calls for each transaction, with five members only.

**Tests.** `FiveMembersRealTime.TwoOfThreeVotersConfirmNothing`.
