# A shed or restore expired behind other commands on a slow store

- **Found by** a rerun of the case in [commands-starved-switching.md](commands-starved-switching.md), which failed once in five on a busy machine.
- **Symptom:** With 8 clients changing prices, a shed had no answer in 8 s, and a restore took 22 s.
- **Cause:** That run's record shows its cores saturated at real-time priority, and 20 commands accepted in 9 s. Taking 35% of two cores
  reproduces it, with commits of 0.4 to 0.5 s. Commands waited in one queue and expired after 2 s, so the backlog outlasted them, and
  each repeat went to its end.
- **Fix:** Switching commands, and changes of protection, inhibits and shadow mode, keep their order and alternate with the others.
- **Cost:** A price change that a later protection of the same feeder overtakes can be refused as `superseded`.
- **What remains:** With commits of about 0.5 s, a command can time out with no other client too. Its outcome is reported as unknown, and it can be repeated.
  A backlog of switching commands still delays a later one.
- **Test:** `Commands.ShedOvertakesABacklogOfSettingsButNoProtection`.
