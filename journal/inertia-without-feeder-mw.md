# Inertia from frequency and voltage alone

## Problem

Another simulator need not report what the feeders draw, so the fit omits their MW. With ANDES, only 42 of 50 large trips then came within 5%.

## What limits it

159 recorded ANDES trips and 160 of the built-in plant, seeds from 1,000, all fitted without feeder MW. The choices below were made on these.
Redrawing the ensemble alone moves an error by about 0.15 points.

| Change | ANDES: bias, rms error | Built-in: rms error |
|---|---|---|
| None: 128 simulations | -1.1%, 2.7% | 2.5% |
| 512 simulations | -0.9%, 2.3% | 2.0% |
| 512, and turbine lags varied 2.5-fold | -0.4%, 2.1% | |
| 512, and slower exciters | -0.3%, 2.2% | |
| 512, and motor slip varied twofold | -0.9%, 2.3% | |
| 512, and synchronous reactances varied, for saturation | -1.4%, 2.6% | |
| 512, turbines and exciters | +0.1%, 2.2% | 2.5% |
| The same with 2,048 | 0.0%, 2.0% | 2.5% |
| The same with 512 and the true time of the trip | +0.1%, 2.2% | 2.6% |
| 320, turbines, exciters and slip, with the signatures' ranges in place of wider ones | +0.2%, 1.9% | 2.0% |
| And the second pass drawn from the first one's exponent, motor share and reactance | +0.1%, 1.6% | 1.8% |
| And without the slower exciters | -0.2%, 1.5% | 1.7% |

ANDES's high-pressure stages respond sooner than any simulated turbine did, which explains most of the bias. I had expected motor slip to be the cause. It gained nothing, and
stays only because the old range did not cover ANDES's motors. Other noise levels gained nothing either. The stated sigma fell almost in proportion to the ranges, so the
rest is mostly a lack of information, and an iterated ensemble smoother was not built. Dropping the third of the simulations furthest in voltage took 1.7% to 1.6%.

Regressing the other three properties on the narrowed pass halved their sigma, and 4 of 154 ranges then excluded the true motor share. They come from the first pass.

With relays shedding and ANDES in the loop, on new seeds from 82,000,001, the final fit has 98 of 100 within 5%, at 2.5% rms. The old one had 86, at 3.2%.
The misses are -5.8% and +11%. The second is G03, whose loss lowers the voltage most.

## A factor of 1.42

`protection` seed 877 committed an inertia 42% too high. Two substations were silent, so I blamed the bus means, and concentrators now state which buses each one covers.
That is right, but the fit stayed at 1.42. The cause was a 163 MW source with no telemetry: simulated loads scaled to the units' output, and were a quarter too small.
The earlier measurements had used only lone trips. Fitting the unit trips of 500 `protection` scenarios found the rest:

| Fault | Error before | Fix | After |
|---|---|---|---|
| An unmetered source | 42% | It is simulated, at a random bus or spread over the load | -1.5% |
| Feeders still open from an earlier incident | -8%, -10% | The breaker view removes them | 1%, -1% |
| Mvar off the schedule | -11%, 13% | Varied by 30% | -7%, 4% |
| A small second trip late in the window | 12% | Telemetry cancels the fit | Not fitted |
| Trips of 2 to 3% of the load | Up to 27% | The minimum is 5% | Not fitted |

Without the last two kinds, one of about 320 fits is over 6%: 8.7%, for a 29 MW trip after another incident. With a source of 30 to 170 MW at a random bus, 95 of 100 large trips are within 5%.

Any innovation used to raise the prior's sigma to its own size, so a noisy measurement always got half the weight or more. Allowing that only under a sigma of 6.7% left 4 of those 100
trips about 20% wrong. The prior now grows by the excess over 2 sigma. That costs a point or two when a noisy measurement is right.
Small trips pay most: from 20 to 60 MW, 79 of 500 now correct a 20% error, against 358, and 372 are not fitted. Only 106 of the 128 fitted were within 2 sigma, until
the sigma was widened to cover the measurement: now 116.
