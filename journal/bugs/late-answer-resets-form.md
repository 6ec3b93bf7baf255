# A late answer changed the next entry

An independent model tester of the console found it in Chromium, on the stand-in.

An acceptance reset the form whatever it then held, which returned a restore's scope to all feeders. A late preview
replaced an open dialog, and a repeated submission added two tags. The settings form had the first fault too.

Each submission now records the form's values. Its preview and its reset apply only while those are unchanged, and the
same values are not sent twice at once.

Tests: web/tests/confirmation.test.ts, and `checkLateAcceptance` on a real cluster.
