# A loss in a forced oscillation was sized wrongly

**Found by** an independent model tester: 128% was shed. In a harness with the plant, one tracker and ideal relays, 40 of 150 random
losses in a steady oscillation of up to 0.1 Hz broke a promise.

**Causes.** The playback reads the oscillation as up to 100 MW, and the balance fitted that as a drifting size. The oscillation's start
is also a jump. Its crest was recorded as dropped load, which then cancelled part of a loss up to 15 s later.

**Fix.** `OscillationFilter` fits one sinusoid to every bus, extrapolates it through a disturbance and subtracts it. A surplus that neither
the flows nor the lasting balance show is no dropped load. 3 of those 150 still break.
Test: scenario `loss-in-forced-oscillation`.

**Failed versions.**

| Version | Result | Correction |
|---|---|---|
| Any sinusoid that fits | It took the machines' swing after a loss: 5 of 150 plain losses over-shed | The machines must move together, and no fit follows a loss for 5 s |
| The corrected trace counts as steady | Votes, which see the oscillation, confirmed a phase jump as a trip | No early confirmation while it subtracts |
| Any period | It took the governors' swing of the small island, and opened feeders | At most 3.3 s |
| A growing oscillation counts as known | A wrong period opened feeders in 2 of 150 runs with no loss | Until it is steady, a loss under 5% of the load is held |

**Regressions,** which another independent model tester found within 25 minutes.

- An oscillation that had ended was still subtracted, and 191% was shed on real processes. A fading one is now extrapolated to zero, and a
  correction that doubles the variation is released at once. The course of frequency, which needs no baseline, completes the final size.
  A ratio of 1.5 released it in the swing after a shed. Test: `loss-after-oscillation`.
- A large oscillation alone opened 63 feeders. The wrong guess was the start of the subtraction. [The rule for a third trip](staggered-trips.md) had named
  seven units with no flow, so it now needs flows that match the earlier ones. Test: `large-oscillation-opens-nothing`.

A fit with a wrong period also opened feeders in 1 of 300 large oscillations. While the fit is new or changing, a loss within 1.5 times the
oscillation's power now needs telemetry, a low frequency or a fall that lasts 3.5 s. Without the last, that tester saw nothing shed for 12 and 18 MW
(scenario `small-loss-as-oscillation-ends`).

**What remains.** While an oscillation grows or fades, its extrapolation is wrong. Of 150 losses 4 s after its start 20 break, against 53 without the
filter. Near its end 23 do, against 29, and a third of those hold without it. Known failure: `loss-in-growing-oscillation`.

A final size is now averaged with the course of frequency if that is more accurate (scenario `loss-as-oscillation-starts`). That ended some
over-sheds, but not the class: 35 of 499 tuning seeds broke instead of 37, and 18 of 299 fresh ones instead of 17. Lowering a size with no
oscillation caused under-sheds, and was removed.
