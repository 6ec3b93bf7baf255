# Cut-off relays and losses that look like a unit

## Problem

A cut-off relay must open if it lies within the first 60% of a loss. Three of 700 `protection` scenarios broke
that. A loss of 145 MW with no unit gives nearly the trace of the 110 MW unit tripping with its inertia. A
cut-off relay's posterior stayed at a median of 110 MW and a 99% quantile near 155 MW for the whole incident,
so its share of the median covered half of the truth.

It looked rare only because the profile seldom draws it. With 46 consecutive ranks isolated, losses of 60 MW or
more and half of them unit-less, 76 of 384 scenarios failed.

## Options

Each row is those 384 scenarios. The share is always capped 4 MW below a low quantile of the deficit.

| Share that opens unconditionally | Did not act | Over-shed |
|---|---|---|
| 66% of the median for 100 ms, then 61% | 76 | 0 |
| 80% of the median, then 64% | 37 | 0 |
| Also 60% of the 99% quantile, for 100 ms | 51 | 0 |
| Also 60% of the 90% quantile, always | 27 | 1 |
| Also 60% of the 99% quantile, always | 1 | 11 |

The next rows are from a later build, with a faster estimator.

| | Did not act | Over-shed |
|---|---|---|
| 99% quantile for 150 ms | 2 | 3 |
| 99% quantile for 310 ms | 1 | 5 |
| 99.9% quantile for 150 ms | 0 | 10 |
| 97% quantile, always | 1 | 2 |
| 99% quantile for 310 ms, while connected relays assume that silent ones up to 90% may still open | 1 | 0 |

The first guess was that anything past 100 ms had to over-shed. It does only if connected relays replace the
silent ones too early.

## Decision

The last row. On new seeds it took failures from 28 to 2 of 288. It costs relief time: over 192 scenarios each,
the p99 went from 242 to 248 ms with random faults, and from 318 to 360 ms when the 46 cheapest crash. The 98%
quantile for 210 ms with no such wait cost no time and left 6 of 288, but a promise comes before speed.

The quantile then proved too bold for the largest unit itself, where it opened rank 75 with no network. It is now
limited to 1.15 times the largest unit's output. With that, on a later build and new seeds, 2 of 288 still failed,
and the p99 with the 46 cheapest crashed was 318 ms, against 317 ms with no look-alike share. Relief with 46
consecutive ranks isolated was slower on that build: 234 ms at p50 and 496 ms at p99. With random faults the p99 over
288 scenarios was 256 ms, against 245 ms with no look-alike share. A unit-less loss well above
every running unit is not covered.
