# A load drop cancelled a later loss

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

An independent model tester of the decision saw 0 MW open for 20. A drop offset any loss for 15 s, and a loss of its size passed for its return.
Both now last 2 s, unless frequency is still very high. Harness: 57 of 200 broke, now 0.
Tests: scenarios `trip-after-lasting-load-drop` and `loss-as-large-as-earlier-drop`.
