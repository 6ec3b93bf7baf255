# Sizing a loss by event playback

At `bbe9ea6` concentrators sized a loss by pooled signatures, a linear filter, line flows and a regression of the swing
equation. Signatures need a steady grid, so every loss inside a fault or after another fell through to the two slow
methods. `protection` broke 310 of 10,240 scenarios. This is the third design of the fleet's estimate.

## Options

These are standard errors of the size of losses over 90 MW with no unit, from recorded plant runs, fitted offline.

| Method | 3 samples | 4 to 10 | 30 | 130 |
|---|---|---|---|---|
| Line flows alone | 12.5% | 12.5% | | |
| Machines driven by the flows, solved for their angles | | 12 to 16%, and 20 to 30% low | | |
| **Machines and motors driven by their bus's phasor** | 6.0% | 3.7% | 1.9% | 1.5 to 2.2% |
| The same, with each feeder's measured MW | 2.6% | 2.4% | 1.9% | 1.5% |

A unit with no telemetry is sized within 7% early and 1.7% late. Measured MW was not adopted. An external simulator gives
no feeder's true MW, and the p99 of units alone was already over 250 ms.

Playback needs no network model and no steady baseline, and it runs all the time. Each machine also runs with five
parameters changed by their standard errors. The differences are regressors of a Kalman filter, beside those of load and
line losses, so the size's variance follows from what a utility does not know. The filter's noise shares were set from
the residuals of those runs. They are wider than the table, at 6 to 7% after 8 samples, because the tails are not normal.

**Quorum of bounds against pooled likelihoods.** Both are now gone from the size. Votes only rule out a fault in the first
seven samples of a trip. A cut-off relay still uses signatures.

## What each step gained

A harness closed the loop from the plant through one tracker, with no relay faults, at 0.2 s a scenario. These are tuning
seeds. The first column is the earlier estimate, and the last is the newest build that ran that row.

| Profile | Before | After |
|---|---|---|
| `protection` | 1.3% | 17 of 8,000 |
| `events` | 6.2% | 34 of 3,000 |
| `quiet`, first playback build to last | 78 of 256 | 3 of 1,536 |
| `line_outage` | 95 of 1,000 | 26 |
| small-island | 87 of 1,000 | 26 |
| RTS-24 | 47 of 1,000 | 28 |

| Change | Effect |
|---|---|
| A trip that fits the flows poorly, with a voltage dip at its bus, is not confirmed | Removed a collapse and two large over-sheds in 3,000 `events` |
| A fall within an oscillation's own swing is not low frequency; a step equal to the earlier surplus is returning load | `quiet` 9 to 3 of 1,536 |
| A trip in a zone of several buses gets an 8% error until telemetry | RTS-24 36 to 28 of 1,000. The median relief of its units rose from 490 to 810 ms. At 15% it was 27, and 1,110 ms |
| Load can have dropped with a trip only in a zone with no machine | IEEE 39: 20 to 13 of 300 |
| A top-up is a target for the total | It had counted late reports of openings twice: 187 MW for 158 |
| A relay ignores a round issued before it was armed | 68 MW for 60, in one scenario file |

## Wrong guesses

- Scaling flows by the square of the voltage made them worse. Dividing every power by it makes the law linear.
- Restarting the machines after a fault without the voltage term biased the size.
- A short window for the emergency rule mistook phase jumps for falls, and caused collapses.
- Accepting an evident trip with no fall of frequency opened feeders on faults at power stations.
- Treating local switching as a rival location rejected 13% of losses. It is now subtracted.
- A recovery shed at the first low forecast often came at the worst point of the governors' swing. It is now timed.
- Waiting the full 1.84 s for silent relays, for losses under 90 MW, broke 35 of 2,560 instead of 26. Cut-off relays then
  concluded that the network was down. Not waiting at all under 32 MW broke 31.

## Why a loss with no unit still takes 360 ms

To relieve it in one round, 90% must open although a tenth of the relays fail unseen, and at most 110% may. With a
standard error of 3.7%, aiming at the middle would break promise 1 in about 0.7% of such losses even with no failed relay.
We kept the bound. The tail of unit trips has the same cause: when over 19% of the first cut is silent, it may be cut off
and about to open, so replacing it must wait.

## Two faults that the first held-out sweep found

Eight of its failing seeds were read, so these three rows of the manual are not strictly held out.

- At 30 frames a second, and with a four-cycle filter, the end of a jump was detected as a second jump, which restarted
  the playback as after a fault. They broke 28 of 424 and 21 of 439. Ignoring a smaller bend just after any jump raised
  `protection` from 6 to 9 of 2,600 in the harness, because it hid trips near faults. Only after an isolated jump, it is 7.
  At 25 frames a second, `relief` went from 12 of 100 to 1 of 300.
- With reactances 35% low, G01 and G02 each looked like a rival of the other's trip: 26 of 442. A rival is now reduced by
  30% of its machines' response.

Before the first fix, 100 `relief` scenarios from seed 19000 gave:

| Frames a second; latency, ms | 50; 40 | 60; 33 | 120; 33 | 30; 67 | 25; 80 |
|---|---|---|---|---|---|
| Median relief, ms | 179 | 186 | 186 | 236 | 243 |
| Broke a promise | 0 | 0 | 1 | 2 | 12 |
