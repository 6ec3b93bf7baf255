# Repeats of one command delayed every other

**Found.** An independent model tester of the clients repeated an unanswered restore twice a second. Another operator's
abort took 8 s.

**Cause.** Repeats waited for each other, 2 s each, until they held all 64 slots.

**Fix.** One result answers every waiting repeat with the same account, path and body.

**Tests.** `Service.RepeatsOfAnUnansweredCommandShareOneResult`.
