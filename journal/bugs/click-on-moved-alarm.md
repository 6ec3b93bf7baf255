# A double click acknowledged two alarms

An independent model tester of the console found it in Chromium, on the stand-in.

The first acknowledgement reordered the list, so the second click hit another alarm, in 4 of 6 tries. A new alarm could
do the same to a single click. Every button now ignores a second click, and an alarm's button is disabled for 1 s after
it moves, which is the cost.

Tests: web/tests/confirmation.test.ts, and `checkTrip` on a real cluster.
