# Top-ups with no network missed the tolerance

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `blackout` and `cut_off` sweeps. Of 13 failures in 300 `blackout` studies, 9 shed 85 to 89% or 110 to 112%.

**Causes.**

- Relays' amounts differ by about 10%, so a top-up of 9 MW opens a random 5 to 13 MW. After a line fault there was time for only two.
- A relay with only a signature assumed a surplus of 2% of the loss. The simulated one is 6% for G05, and -4% with no unit.
- For a known unit, the surplus and the local voltage term counted the same load twice.
- The remainder of a loss with no unit had the weight of a trip's, although its error is 5.3% of the loss against 3.6%.

**Fix.** Once the network is known to be down, a relay measures for 1.9 s in place of 2.5 s, and leaves 20 to 35% of each top-up to the next.
A signature takes its source's surplus, which replaces the voltage term for a small change. A risen voltage and an unknown bus widen the error.

The first version broke existing scenarios, which showed three older mistakes.

- A relay topped up for failed relays although it measured no remainder. The measurement must now show half of it.
- A window that spanned a late round of the fleet showed load that was already open. Its last swing now bounds the measurement.
- A relay that had identified no loss dated it late, and opened after 10 s. Its top-ups now end a swing earlier.

The figures are from a harness with the plant and every relay's decision. It judges amount and frequency only.

| Broken | Seeds that guided the work | Fresh seeds |
|---|---|---|
| Unit trip | 8 of 476 before | 14 to 11 of 714 |
| Loss with no unit | 12 of 124 before | 28 to 23 of 186 |
| In a line fault | 22 of 159 before | 17 to 12 of 200 |

The fresh seeds ran before the three later corrections. On further fresh seeds, the final version broke 36 of 792 against 41: 10 against 11 trips, 9 against 11
losses with no unit, and 17 against 19 in a fault. Its over-sheds fell from 19 to 10, and its under-sheds rose from 15 to 16. The gain is small.

**Failed attempts.** Windows of 1.3 s that leave half halved the failures on the guiding seeds, and left 29 of 30 on fresh ones: a weak area's
swing passed for 2 to 18 MW. Nothing was gained by another limit for outliers (2.2 or 4 sigma), a smaller dead band, a margin of 0 or 2.5%,
an exponent of 0.8 for an undervoltage, an earlier first check, or 8% of the loss for recovery.

**What remains, and why.** Frequency shows the load at its present voltage, and the promise counts it at nominal voltage. A regression of the
measured remainder on the mean voltage of the measuring buses, the surplus and the *true* load exponent still leaves 2.9% of a trip and 4.3% of
a loss with no unit. Without the exponent it leaves 3.3% and 5.1%. No relay measures the rest, such as the change of line losses, and every bus errs alike.
So about 1.5% of trips and a tenth of losses with no unit still break the promise. Estimating the exponent from the feeder's own load was not built.

**Cost.** A large remainder takes one more measurement to shed.

**Tests.** Scenarios `blackout-top-ups-allow-for-hidden-load` and `cut-off-relays-top-up-in-small-steps`, and
`load-ramps-up-on-cut-off-relays`, which was a known failure.
