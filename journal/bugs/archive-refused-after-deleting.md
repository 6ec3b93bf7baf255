# `zomara archive` reported a refusal after it had deleted entries

**Found by** an independent tester of the operator's tools.

**Symptom.** An IEC 104 master was not connected. The command printed only "Refused (events_undelivered)" and exited 1, but 3 of 3 audit entries were
deleted (2 of 2). An operator who removed the refused attempt's file would have lost their only copy.

**Cause.** It repeats `POST /trim` until one is refused, and printed the last outcome unless that was `nothing_to_trim`.

**Fix.** Once a trim has been accepted, the command exits 0, names its file, and adds why the rest stays. A refusal again means that nothing was deleted.

The tester also saw a master's cursor limit archives for 30 days after a revision had removed that master. Only configured masters count now.

**Cost.** None.

**Tests.** `OperatorCommands.ArchiveThatHasDeletedEntriesIsNotRefused`, `Trim.WaitsOnlyForAConfiguredMaster`.
