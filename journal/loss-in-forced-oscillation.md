# A loss in a forced oscillation was sized wrongly

**Found by** an independent model tester: 128% was shed. In a harness with the plant, one tracker and ideal relays, 40 of 150 random
losses in a steady oscillation of up to 0.1 Hz broke a promise.

**Causes.** The playback reads the oscillation as up to 100 MW, and the balance fitted that as a drifting size. The oscillation's start
is also a jump. Its crest was recorded as dropped load, which then cancelled part of a loss up to 15 s later.

**Fix.** `OscillationFilter` fits one sinusoid to every bus, extrapolates it through a disturbance and subtracts it. A surplus that neither
the flows nor the lasting balance show is no dropped load. 4 of those 150 still break, each an under-shed by 1 to 10 MW.
Test: scenario `loss-in-forced-oscillation`.

**Failed versions.**

| Version | Result | Correction |
|---|---|---|
| Any sinusoid that fits | It took the machines' swing after a loss: 5 of 150 plain losses over-shed | The machines must move together, and no fit follows a loss for 5 s |
| The corrected trace counts as steady | Votes, which see the oscillation, confirmed a phase jump as a trip | No early confirmation while it subtracts |
| Any period | It took the governors' swing of the small island, and opened feeders | At most 3.3 s |
| A growing oscillation counts as known | A wrong period opened feeders in 2 of 150 runs with no loss | Until it is steady, a loss under 5% of the load is held |

**What remains.** While an oscillation grows, its extrapolation is wrong: 33 of 150 losses at 3.5 to 4 s after its start break, against 53
before, and a third of those held before (known failure `loss-as-oscillation-starts`). One that stops at the loss is subtracted for 5 s more.
