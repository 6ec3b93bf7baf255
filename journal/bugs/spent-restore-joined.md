# A second restore of an amount was refused as `nothing_to_restore`

An independent model tester of clients' records found it, with no fault: `restore --mw 3` twice in a row.

A restore stays running for a second after its last step. An equal request joined it, found the amount spent, and was told
that no feeder was open. Such a request now starts a new restore. One that arrives while the last step is in flight still
joins, so that a double click closes the amount once, and its refusal is `restore_in_progress`.

Tests: `CommandRace.RestoreOfAnAmountFollowsOneThatHasSpentItsAmount`,
`CommandRace.RestoreThatJoinsTheLastStepOfAnAmountIsRefusedAsInProgress`.
