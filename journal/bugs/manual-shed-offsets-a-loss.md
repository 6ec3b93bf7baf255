# Cut-off relays subtracted a manual shed from the next loss

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent tester of the shed decision. Half a minute after a manual shed, a trip with 46 relays cut off shed
154%. With no network it shed 80%.

**Cause.** A relay took any surplus before a loss for load that had just dropped. Governors hold the surplus of a manual shed
for over 20 s. The relay subtracted it, and waited until its deadline, when it had been replaced.

**Fix.** Only the surplus that arose in the 2 s before the loss offsets it. An older one counts only if the loss could be that load's
return: it is no certain trip, and at most 2.5 times the surplus. Studies with no network went from 5 of 6 broken to 0. No cost was seen.

**A second cause.** With the 46 cheapest cut off, G06's trip still shed 114%. Those relays hold the whole amount, see no fleet,
and used the 107% that allows for crashed relays. None had crashed, and one feeder is 5% of that loss. A loss that is not urgent
now gets 100% at first, and top-ups add what failed relays leave. With no network and a tenth crashed, its relief can take 3.6 s.

**Tests.** Scenarios `blackout-trip-after-manual-shed` and `cut-off-relays-trip-after-manual-shed`.

## A loss with no unit

**Found by** the `cut_off` sweep. With no network, 42 MW were lost 20 s after a manual shed of 40 MW, and 54 to 64% was shed.

**Cause.** The loss was under 2.5 times the surplus and no certain trip, so relays took it for the return of that load.

**Fix.** Tables show a manual shed: the load of lower ranks and the total load fall together. That part of an older surplus
cannot return by itself, and offsets nothing. A drop of demand lowers the lower ranks by only their share, and a new order leaves the total.

**Cost.** If load drops within a minute after a manual shed and returns more than 2 s later, cut-off relays offset less of it.

**Tests.** Scenario `blackout-loss-after-manual-shed`, which was a known failure; `TableLatch.CountsAsOpenedOnlyARecentFallOfBothLowerRanksAndTheTotalLoad`.
