# Cut-off relays topped up a loss just after the fleet had replaced them

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the developers, in studies of two losses with the 46 cheapest relays cut off. Up to 134% was shed.

**Cause.** Those relays shed the first loss alone, take the network to be down, and top it up at 3.6 and 5.6 s. A second loss that they do not identify
is part of that remainder. The fleet replaced them 1.9 s after it, and they cannot measure a shed in the last second before a top-up.

**Fix.** If silent relays were seen to run in an earlier loss, the fleet waits until their next top-up has opened, 3.9 or 5.9 s after that loss.
The conditions on frequency and the emergency rule are unchanged.

| Promise 1 broken | Before | Waiting for the first top-up | For either |
|---|---|---|---|
| 40 pairs of losses, 0.6 to 5 s apart | 16 | 5 | 1 of 18 that were rerun, with those 5 |

The one that remains sheds 118% before its second loss, on the relays' own sizes: known failure `cheapest-cut-off-relays-oversize-trip`. [An attempt on it](cut-off-relays-name-a-larger-unit.md) failed.

**Cost.** Such a second loss can be relieved up to 2 s later. No nadir of the fixed cases fell by more than 0.02 Hz.

**What remains.** The fleet does not wait for a third top-up, at 7.6 s.

**Tests.** Scenarios `top-up-coincides-with-replacement` and `second-top-up-coincides-with-replacement`.
