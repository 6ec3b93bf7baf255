# Estimating the deficit on an AC grid

Superseded by the [measured decision](measured-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

The earlier estimator inverted a voltage formula that no grid follows, and was deleted. Entries that describe it
(deficit-estimator, estimator-\*, fleet-step, fleet-protocol, local-rounds, cut-off-relays, shed-policy, relief-time,
held-out-measurements) are history. Seeds below 10,000, and 95000021 to 95000052, guided this work.

## What the samples can say

Offline experiments on the AC plant, with its default model error. Errors are standard deviations of size.

| Samples of 20 ms | 3 | 4 | 6 | 9 | 19 | 25 |
|---|---|---|---|---|---|---|
| One bus | | | | 6.5% | 5% | |
| A quorum: the median of the buses' estimates | 25% | 17% | 8.6% | 5.8% | | 4.0% |
| Pooled likelihoods | 6.6% | 5.2% | 4.8% | 4.5% | | 3.8% |

- Pooled likelihoods name the unit in 99 to 100% of trips after 3 or 4 samples. Telemetry then gives the size. We chose them.
- A linear filter of the fleet's mean frequency and voltage gives 4.6%, or 3.5% with the bus known. It is no better after 25
  samples than after 5, because the error is that of inertia and load.
- So the information roofline is 3 samples for a unit. For another loss, a bound 2.5 sigma under the estimate, times 1.09, is
  99% of the loss. With 10% of relays failing, one round cannot then reach 90% without risking an over-shed.
- The net imbalance is 0.92 to 1.07 of the loss in the first 120 ms, but 0.74 to 1.12 after the shed, because line losses
  change. The late power balance gives 4.4 to 5.2% without a line-loss term, and 3.5% with one.
- Its residuals last for a whole swing. An error of 0.03 s times the disturbance for each sample gave unit z-scores.
- We compared 8 and 12 factors, and 24, 48 and 96 simulations, and kept 12 and 32.
- Measuring voltage relief from feeders' MW was dropped without a closed-loop trial: an external simulator does not report it.

## Designs, in order

The figure is broken scenarios in `protection` seeds 1 to 1,024. It moves by about 5 with any change of timing.

| Design | Broken |
|---|---|
| Signatures and votes, with a power balance | 38 of the first 400 |
| Successive fixes of accounting, holds and recovery | 63, 53, 36, 37 |
| A locator from bus angles, and ignoring silent relays beyond their reach | 62 |
| The reach fixed at the first round; openings shared correctly after a concentrator's gap | 27 |
| A rough size from the flows, for urgent losses with no signature | 36, then 30 |
| A loss must exceed the swings before it | 27 to 30 |

On 4,096 other seeds the fifth design broke 143. The last cut false openings in 128 `quiet` runs from 9 to 3.

## Wrong guesses

- A weak model of "another disturbance" let swings, and even rises, fit as losses.
- Every concentrator issued rounds. The maximum of three estimates is biased high, so one now leads.
- A concentrator that returned from a pause counted openings twice. Dropping them instead counted half, and shed 204 MW for
  155. The one that returned earlier now counts all, and loads merge only if they agree on the return times.
- Computing the reach of cut-off relays again in each round ignored the 46 cheapest, and shed 160 MW for 119.
- Telemetry confirmed the newest disturbance, not the best match.
- Shedding early for a predicted trough deepened it.
- Skipping the phase-jump check on strong evidence made cut-off relays take swings for second losses.
- Requiring a voltage drop instead missed G01 at half of the buses, where voltage first rises.
- The flows of a fault's clearing, just after a shed, passed for a second loss and collapsed the grid on over-frequency.
  The rough size now needs a fall after the phase jump.
- Discarding an onset "that came to nothing" also discarded real ones, when the phase jump of openings crossed the
  baseline. Real runs showed it in 7 of 32 trips, and studies in 3 of 213.

## Not built

Tree aggregation: concentrators exchange fixed-size histograms with every peer, which suffices for 32 of them. Adding the
expected failures to the first round: the invariant forbids it for connected relays, and only cut-off relays do it.

Several thresholds in `concentrator/incident` and `standalone_scheme.cpp` are fitted to sweeps, not derived from a risk.
