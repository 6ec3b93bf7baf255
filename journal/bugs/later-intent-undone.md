# A command or a program undid a later opening

**Found by** two independent model testers, of client records and of the control room. The extended explorer and reading found the last two rows.

| Symptom | Cause |
|---|---|
| A restore of one substation joined a delayed `restore --all`, and 16 feeders of a later trip closed elsewhere | One time of issue served the whole program, and a join raised it |
| A `resume` that a failover delayed past a trip let a rotating outage switch 31 feeders. `--end-now`, `--replace` and a new plan had the same fault | The plan was dated when the command executed |
| A rotating outage reclosed a feeder that an operator had shed by name | The shed skipped an open feeder, which the plan still held |
| A restore's close order in flight closed a feeder of an accepted named shed | The same skip |
| A refused `restore --all` left its feeders to a joined restore of one substation | An expired request passed its scope to the next, whatever that covered |

**Fix.** `switching/intent.cpp` has the one rule: an opening may be undone only by a command that covers it and was issued after it, or by the program
that still owns it.

- Each opening in a restore's scope has the issue time of the newest accepted request that covers it, and the ids of the waiting ones.
- A rotating outage counts trips and splits from the issue of its last command. An older command is refused as `superseded`.
- A named shed takes over the plan's openings and its orders in flight. It waits for a close order in flight, and opens that feeder again.

**Options.** One scope entry for each request is simpler, but 16 waiting requests for 4,000 feeders would take about 1.7 MB, above etcd's limit for a
value. A new format version would make the previous release's coordinators refuse the state during an upgrade, so the fields are additions, and
`add_missing_coverage` derives them. Refusing a named shed of a held feeder would have delayed the other feeders of an urgent shed.

**Cost.** About 11 bytes for each opening in a restore's scope. A named shed of open feeders that a running restore would close is now accepted,
and ends that restore.

**Tests.** `CommandRace.JoinedRestoreUndoesLaterOpeningsOnlyInItsOwnArea`, `RefusedRestoreLeavesNoFeederToAJoinedOneOfAnotherArea`,
`RestoreOfAnEarlierReleaseKeepsItsIssueTime` and `NamedShed*`; `RotatingOutage.ClosesNoFeederThatHasSinceBeenShedByName`,
`ShedOfASubstationTakesOverAnOpeningInFlight`, `RefusesA*IssuedBefore*` and `DelayedCommandDoesNotHideATripThatIsLoggedAfterIt`; the
[explorer](switching-explorer.md#named-sheds-joined-restores-and-delayed-commands).

**Reruns.** The testers' scripts no longer show these on real processes. A campaign of 305 s with rotating outages and 59 faults, on a new seed,
found a command for each of its 82 manual openings and 119 closings.
