# A reload lost the console while its coordinator was down

**Found by** a model's review of the project's own records. The manual admitted it.

**Cause.** Only the tab's own coordinator served the page, and the list of the others was kept in memory.

**Fix.** A service worker serves its last copy of the three files if the coordinator gives no answer in 2 s. The tab
stores the list with its token. HTTP caching was rejected: a reload revalidates the page.

**Cost.** The content security policy allows one Trusted Types policy, which returns only the worker's path. A new tab
has no list, so signing in still needs a running coordinator's address.

**Tests.** `checkFailover` in web/tests/cluster.test.ts, with the serving coordinator paused.
