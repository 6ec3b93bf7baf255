# The console showed figures without their qualification

An independent model tester of the console found it in Chromium, on the stand-in.

- The open feeders came from relays' readings, and the tile from field checks too. The list now applies a newer check.
- The status had no count of estimated loads, so the overview lacked "about". It has `estimated_shed_count`.
- A preview did not say that it included a running shed, a pending order, or only 100 rows.
- In a blackout all relays counted as armed, because they hold tables. The tile now shows none.
- A void field check and an ended inhibit had no mark, and a long price was cut.
- The 20 s command timeout was tested only after a round of attempts. It now aborts the attempt.

Tests: web/tests/marks.test.ts, web/tests/client.test.ts and `Handlers.FeederThatAFieldCheckFoundClosedIsNotListedAsOpen`.
