# A 7 MW trip left frequency low

An independent model tester of the decision saw 49.72 Hz with no headroom. The loss was under the threshold of significance. A confirmed loss
that cannot be load switching now counts once frequency is low. Test: scenario `small-trip-without-headroom`.
