# A 7 MW trip left frequency low

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

An independent model tester of the decision saw 49.72 Hz with no headroom. The loss was under the threshold of significance. A confirmed loss
that cannot be load switching now counts once frequency is low. Test: scenario `small-trip-without-headroom`.

A loss of 4 to 5.5 MW with no unit still ends below 49.8 Hz (known failure `small-loss-without-headroom`). Up to 5 MW the promises conflict:
a lost source and added load are the same step of power at one bus, and the second must open nothing.

The known failure shows that conflict. With a `load_step` of 5 MW instead of its loss, true frequency is the same within 1.4 mHz for the 10 s in
which a shed would count.
