# A log of over 20,000 entries could not be archived

**Found by** an independent tester of the limits.

**Symptom.** With 41,600 openings and every breaker closed, `zomara archive` deleted 19,968 and was then always refused as
`too_many_open_feeders` (3 of 3). A full log stayed at 181,802 entries. A full log blocks restore.

**Cause.** An entry could be deleted only together with its batch. A retained entry moves to the checkpoint, which is the newest batch,
so the next trim could not pass it and had to retain every later entry of that breaker. Two other states reached the same refusal:
every entry of a retired or unread breaker counted as open, and so does every entry after a missing opening.

**Fix.** A trim selects entries by their own time, 20,000 at most, and only raises each breaker's trimmed count. It then deletes as many of
the oldest batches as a checkpoint of 10,000 entries can replace, which may be none. So the refusal no longer exists. An opening counts as undone
if the log has its closing or a later opening, whatever the readings show. A store that was stuck needs no repair.

**Rejected,** on paper. Ending a trim only where no outage is in progress: such a time need not exist. A checkpoint of any size: 200,000 entries
are 26 MB in one write, during which no table commits.

**Cost.** A trim sorts the whole log's candidates. While over 10,000 old entries must stay, later batches stay on disk although their entries are deleted.

**Tests.** `Trim.EmptiesALogThatNeedsSeveralCommands`, `Trim.PassesAnOldEntryThatARecentCheckpointRetains`,
`Trim.DeletesTheEntriesOfARetiredFeederAndOfAnUnreadOne`, `Trim.DeletesWhatFollowsMoreRetainedEntriesThanACheckpointHolds`.
