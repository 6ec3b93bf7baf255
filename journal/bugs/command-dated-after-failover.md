# The command line dated a command after its failover

**Found by** an independent model tester of operator histories, on real processes.

**Symptom.** With the leader paused, `zomara shed` opened feeders after a later `abort` had been accepted, and `restore --all` undid a later shed.

**Cause.** `issued_s` came from a status that was read after the failover's delay.

**Fix.** For every command it is that status's time, less the time since the program started.

**Cost.** It is early by the status's transfer time.

**Test.** `OperatorCommands.CommandHasTheTimeOfItsStartAfterAFailover`.

**Regression.** The time was early by the response's delay, so on a slow link an earlier shed superseded an abort, as an independent model tester showed.
An abort now takes the upper bound. Test: `AbortIsNotDatedEarlyByASlowResponse`.
