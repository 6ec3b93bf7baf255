# A test of the abort's time of issue failed on a busy machine

**Found by** CI, under ThreadSanitizer beside other builds: `OperatorCommands.AbortIsNotDatedEarlyByASlowResponse` got `superseded`.

**Cause.** The command dates itself by the servers' time, less the real time since it started. The mock cluster's clock advances 0.5 s for each request, however long
simulating that takes. If the first request took over about 1.5 s, the abort was dated before the shed. The test was wrong, and a real clock cannot do this.

**Fix.** The first request gets a response that was computed beforehand, at the same time of the mock's clock. The test still fails if the command counts the slow response.
