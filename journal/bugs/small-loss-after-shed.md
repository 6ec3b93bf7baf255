# A small loss after a shed opened nothing

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the lead developer after a manual shed, as a regression against 0.2.0, and by a developer's sweep after an automatic one.

| Cause | Fix | Scenario |
|---|---|---|
| A step that had become final left the fit, so the next one had its shed as a baseline and was no longer significant | It stays for 1.5 s | `small-loss-in-swing-of-shed` |
| The swings of the shed hid the fall, which limits a size | A close fit may exceed the fall by half of those swings | The same |
| The surplus of openings offset the fall, so the loss stayed held | A close fit within 30 s of an opening needs no lasting fall | `small-loss-in-manual-shed`, `small-loss-after-final-size` |

In a harness with the plant, one tracker and ideal relays, 24 of 1,400 second losses of 10 to 40 MW break a promise instead of 44 on tuning seeds,
and 11 of 300 instead of 21 on fresh ones.

An independent model tester then saw 4 MW shed for a trip of 18 MW, just after a manual step. The measured deficit omits the surplus of a manual shed,
and limited the size as if two steps claimed one loss. That limit now allows for the manual openings. Exempting only certain trips failed:
another tester saw 30% shed for a loss with no unit. Tests: scenarios `small-trip-after-manual-step` and `loss-after-large-manual-shed`.
