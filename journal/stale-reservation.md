# A concentrator repeated a reservation that had ended

An independent model tester of the trip path found 122 to 130% shed, in 3 of 3 runs. Sixteen relays were paused over a
trip and replaced. One concentrator was cut off over the replacing round, and refused it afterwards as expired. Its
summaries went on carrying the first round with its reservation, on which the resumed relays opened.

A concentrator now also stores a newer round that has expired. It opens nothing, and only replaces the older one in
summaries. Test: the scenario `concentrator-misses-replacement-round`.
