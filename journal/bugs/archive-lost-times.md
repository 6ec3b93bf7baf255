# The archive lost the times of onset and command

An independent model tester of the administrator's tools found it by reading. `zomara archive` saves log entries as the
API serves them, and the API left out two fields of the stored record. After the trim they existed nowhere.

Log entries now have `onset_s` and `command_s`. Test: `OperatorCommands.ArchiveHoldsTheTimesOfOnsetAndCommand`.
