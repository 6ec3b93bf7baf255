# A restore awaited a feeder that a field check had found closed

**Found by** an independent model tester of the console.

**Symptom.** A shed feeder's substation was unreachable, and was field-checked as all closed. The restore closed the others, and stopped as
`feeders_unavailable` 20 s later with nothing open.

**Cause.** Only the API's list applied field checks. The restore used the last reading of a relay.

**Fix.** `list_open_feeders` omits a feeder that a field check has found closed since that reading.

**Cost.** If the check was wrong, the feeder needs another restore once its relay returns.

**Test.** `RestoreInterlock.RestoreAwaitsNoFeederThatAFieldCheckFoundClosed`.
