# A shed or restore expired behind other commands on a slow store

- **Found by** a rerun of the case in [commands-starved-switching.md](commands-starved-switching.md), which failed once in five on a busy machine.
- **Symptom:** With 8 clients changing prices, a shed had no answer in 8 s, and a restore took 22 s.
- **Cause:** That run's record shows its cores saturated at real-time priority, and 20 commands accepted in 9 s. Taking 35% of two cores
  reproduces it, with commits of 0.4 to 0.5 s. The product added to that: commands waited in one queue and expired after 2 s, so the backlog outlasted them, and
  each repeat went to its end.
- **Fix, partial:** Switching commands, and changes of protection, inhibits and shadow mode, keep their order and alternate with the others.
- **Cost:** A price change that a later protection of the same feeder overtakes can be refused as `superseded`.
- **Measured:** With 24 clients and a store that is paused for 0.15 s at a time, a restore was answered after 6.0 and 8.8 s before, and 1.0 and 1.1 s now.
- **What remains:** The fix does not cure saturated cores. With 35% of two cores taken, the shed still had no answer in 2 of 3 runs, and before
  the fix it had none in 2 of 2 runs with no other client. A leader takes commands only within its lease, 1.2 s from the start of its last write,
  so slow commits leave gaps. The outcome is reported as unknown. A backlog of switching commands also still delays a later one.
- **Tests:** `Commands.ShedOvertakesABacklogOfSettingsButNoProtection`, `Commands.ShedIsAnsweredWhileCommitsOutlastTheLease`.
