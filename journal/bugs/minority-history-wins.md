# A minority that never served replaced the majority's writes

**Found by** an independent tester of [histories-by-evidence.md](histories-by-evidence.md), which left it as a limit.

**Symptom.** `start-without --accept-data-loss` ran on a minority while the others still served. If every member stopped before that minority had
rejoined, its log won the cold start. A minority that still ran also took in a restarted member of the majority, which then deleted its later log.

**Cause.** A founding raises its log's term by a million, so that it outranks the omitted logs. That is right if a majority has stopped and promised
not to continue them. A minority has no such promise, and its term outranked writes that were confirmed after it.

**Fix.** A minority's founding records the position of its log before it, the `minority_base`. Until a majority has joined, the log can hold confirmed
writes only up to there, so Raft's own rule compares the other logs with that position. A member with a later log of the same history does not join such
a founder either, and a cold start follows.

That needs a pending founding to have confirmed nothing. The member that completed the majority used to admit clients up to 250 ms before the founder
had saved that. They now wait until a majority has.

**Rejected,** on paper.

- Demoting every pending founding: its base may be the only intact copy of a confirmed write, if another disk has reverted.
- Using the base for a majority's founding too: an omitted leader's unconfirmed entries would outrank it, and its term already rests on promises.
- Refusing to start: the disks do show which log is later.

**Cost.** Two optional keys in member.toml, and one more round of queries before such a founding serves. If a member that was declared lost returns
with a later log while another stays away, the store needs a second `start-without`, which keeps that later log.

`check_store_history.py` demanded `store_rolled_back` after every such command. It now accepts its absence if every confirmed write is still there.

**Regression,** found by an independent tester of this fix. With five members, a lost disk copied the minority's log and then counted as intact. When a
later log replaced that founding, and its loss mark with it, a confirmed tag was gone with no `store_rolled_back`. A founder now also writes the mark if
the lost disks and those with a `minority_base` are a majority together (`HistoryRules.CopyOfAMinorityLogIsNoIntactDisk`). The disks do not show which
of these is a copy, so the alarm can be raised although nothing was lost. Setting `accepts_data_loss` instead was rejected: it also ends a joiner's wait
for members that may hold later writes.

**Open.** If only the minority's founder is upgraded, it and an earlier build rank its log differently, and each waits for the other at a cold start
(`KnownIssueHistoryRules`). Upgrading the others ends the wait. Letting it found would bring back the loss.

**Limit.** If an empty or old disk joins the minority first, they are a majority, and serve with a loss mark, as the command asked.

**Tests.** `HistoryRules.MajorityThatKeptServingOutranksAMinorityThatNeverServed`, `HistoryRules.LaterLogDoesNotJoinAMinorityThatHasNotServed`, and
`HistoryRealTime.MinorityThatNeverServedReplacesNoLaterWrite`. `OmittedFounderAndAnOldDiskReplaceNoThirdDisk` now makes the founder's log the later
one, which was left to chance before.
