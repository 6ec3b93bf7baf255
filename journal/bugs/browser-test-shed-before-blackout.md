# A browser test expected a feeder to be closed that could have been shed

**Found by** an independent tester, when `web/tests/outage.test.ts` failed on a busy machine.

**Cause.** The test blacks out the small island with four separate `trip` commands, and then expected Mill3's load to read "about", as that of a closed feeder with no voltage does.
If the commands are over 0.1 s apart, relays answer the first trip, and rightly open Mill3. The test was wrong, and the product was not.

**Fix.** The test reads all twelve rows of Mill. Each must be open or show a held load, and the protected Mill1, which cannot have been shed, must show one.
Whenever Mill3 is closed, that includes the old assertion.
