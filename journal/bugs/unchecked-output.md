# A command exited 0 without writing its output

**Found.** An independent model tester of the operator's tools ran `log --csv` onto a full disk.

**Cause.** The last flush of standard output happened at exit, unchecked.

**Fix.** Every command flushes and checks it.

**Tests.** `OperatorCommands.OutputToAFullDiskFails`.
