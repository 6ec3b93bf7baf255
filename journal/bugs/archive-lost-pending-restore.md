# An archive deleted an audit entry that its file lacked

**Found.** One independent model tester by reading, and another with a restore that stayed unanswered for over 61 s.

**Cause.** A pending request enters the trail with its outcome, but a trim used the time of the request.

**Fix.** The entry also has the time of its outcome, and a trim uses the later one.

**Tests.** `Commands.TrimKeepsARestoreThatGotItsOutcomeAfterTheArchiveWasRead`.
