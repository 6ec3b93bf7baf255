# Deficit estimator: a bank of Kalman filters

Superseded by the [local decision](local-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

This entry covers the first design. [estimator-calibration.md](estimator-calibration.md) covers its replacement.

## Problem

Breakers take up to 80 ms, so a relief time of 180 ms needs a decision within 100 ms, from three to five
samples of which two are inside the phase spike. The boldest of 460 relays sets the cut, so the lower
tail of each relay's posterior matters and its mean does not. Second losses, sags and shed load can fall
in any sample period, including the same one.

Unless a command is given, figures here come from a throwaway closed loop: the plant, 115 estimators, 3%
dead breakers, and a policy that sheds the highest 10^-4 quantile plus 4%. `tests/estimation/` has a
smaller version of it.

## Options

| Option | Outcome |
|---|---|
| Batch fit of sampled response templates | Not built. Each round of shed load adds a regressor at an uncertain time, and the cost grows with the window. |
| One filter on a shared basis, reweighted for each hypothesis | Not built. It saves little arithmetic, and size multiplies every uncertain term, so it needs relinearizing. |
| One 16-state filter for each hypothesis, branching on a surprising sample | Chosen. A step of power is a rank-one update whenever it comes. |

The modes lie between 0.56 and 0.98 Hz, so two oscillators that match the first and third derivative at
the onset stand for all 13. A response model is then five numbers for each source: 1,003 bytes a bus,
built in 7 ms with no simulation.

The observation that mattered: voltage steps give shed load over lost generation with the coupling, the
inertia and the location all cancelled. So the missing MW is known one sample after breakers open, and one
confirmed opening calibrates the total. For losses of 100 MW or more, the boldest relay's bound over the
truth was, on average:

| Sample after the loss | 3 | 5 | 8, after the first confirmations |
|---|---|---|---|
| Whole unit | 0.93 | 0.96 | 0.97 |
| No unit | 0.72 | 0.74 | 0.93 |

Relief was 135 ms at the median and 209 ms at worst in 100 such runs.

## What failed

Runs that missed 10% or 3 MW, before and after each group of changes:

| Case | Before | Cause | Change | After |
|---|---|---|---|---|
| Sag and loss in one period | 99 of 300 | The loss was found when the sag ended, and its earlier fall read as slope | Solve for the hidden step from the next sample's recovery; give late losses an uncertain onset | 3 of 300 |
| The same | 3 of 300 | The end of the sag passed for 200 MW of shed load | A low prior for shed load that is too early, too large or equal to the sag | 0 of 800 |
| Sag within 0.4 s after a loss | 35 of 300 | Any voltage step and phase jump can be solved as a loss plus shed load; one run shed 293 MW for 11 | A prior on that shed load; a loss raises no bound before its third sample | 3 of 300 |
| The same, small losses | 5 of 800 | Never confirmed: the sag broke the step signature, and the slope was under the noise | A signature in most samples, or a depth that lasts 0.5 s | 0 of 800 |
| Trip 6 s after a manual shed | 118 MW for 98 | The governors' slow pull became a series of 3 MW losses | With a clean voltage, a drift is background | 97.5 MW |
| Two units in one instant | 191 MW for 160 | No hypothesis lost that much inertia | A source of several units | 163 MW |
| Trip of a unit 0.8 s into its ramp | 16.7 MW for 12.4 | Its rotor leads, so bus frequency drops a few mHz when it leaves | A source with that drop | Within 3 MW |

The last two are a trade-off. The mean bound of a whole unit at sample 3 fell from 0.93 to 0.90 with the
first and to 0.88 with the second, and median relief rose from 136 to 138 and 144 ms.

Three wrong guesses:

- Merging all hypotheses after 2 s hid a 2% component at 150 MW inside one at 219 MW. A smaller deficit now
  stays separate.
- Likelihoods summed over 10 s made 233 MW certain for a 170 MW trip. Once the trace has settled, they count a tenth.
- A relay that started during an incident took the swing and the recovering voltage for its baseline, and
  later confirmed a loss of 50 MW that never happened. It now waits for a second without a step, and
  carries the measured swing into its prior.

## Calibration in the whole system

A temporary hook compared every confirmed relay's 10^-4 quantiles with the plant's truth at every sample
of `zomara sweep` scenarios. In 17 of 1,632, some bound at some sample was more than 2.5% too high. Of the
eight worst, four were trips of starting units, three were cut-off relays whose table predated an earlier
incident, and one was a restarted relay. After the fixes for the first two kinds, and others above, it was 5 of
1,440 on new seeds, none of which broke a promise.

Two restores in 1,200 shed 64 and 81 MW with no loss. I first blamed hidden-step hypotheses, then parameters
drifting inside the filter, and neither change helped; the second was reverted. The table's inertia was 35
times too large. The estimator now checks it against the nameplate.

## Cost

The whole fleet computes in the same instant, so the worst sample matters.

| Change | Sample 1 | Sample 3 | Bound of a whole unit at sample 3 |
|---|---|---|---|
| Two classes of voltage exponent, three regions, sizes 35% apart | 27 us | 19 us | 0.929 |
| One class, two regions, sizes 50% apart | 13 us | 8 us | 0.928 |
| The same, with the two added sources | 17 us | 11 us | 0.883 |
| With units kept outside the coupling range | 20 us | 13 us | Not measured |

The exponent classes were meant to sharpen the lower tail and gained nothing. If the allocator returns
memory to the kernel, page faults raise sample 1 to 43 to 55 us, so the relay daemon keeps its heap.
`std::erfc` and `std::exp` took 47% of the closed loop's time; the normal distribution is now a table.
