# What one bus still cannot tell

These failures of a cut-off relay stay open. The figures are from a harness with one decision for each bus.

**Returning generation.** A relay now distrusts a weak signature with a voltage dip and no unit. With a random tenth cut off, that
moved the expected inversions in 48 momentary cessations only from 11.4 to 10.6. The rest open at the deadline, where the fit takes
the return for a shed. Priors that favour a return gave 8.0, but raised missed openings in 32 lasting losses from 4.5 to 5.5.
Rejecting every signature with an error above 1.1 shed 153% in `cut-off-relays-open-late`, because relays then opened after
their replacements. That case is [fixed](bugs/gradual-return-taken-for-a-shed.md), and `cut-off-relays-shed-for-returning-generation` shows what remains.

**A drifting sensor.** With no network, 90 MW lost over 10 s took frequency to 49.66 Hz with no jump, no opening, and under 1% of
voltage change at some buses, which local switching also causes. A drift gives such a bus the same samples. One must open and
the other must not, and the ramp does more harm. Test: `KnownIssueProtection.CutOffRelayOpensOnADriftingSensor`.

**A weak area's trip.** In `blackout-trip-is-undersized`, 52 MW trips and the mean voltage stays 2% low, with a load exponent of 1.8.
Distant buses measure 25 MW at 5 s, with a steady voltage, and their best fit is a smaller unit. Such a relay now starts an
incident and makes top-ups, but the hidden load never appears in frequency.

**The error of a top-up.** The remainder that all buses measure is off by 3 to 4% of the loss, and 6% for a large loss with no unit.
A term for the local voltage lowers the latter to 5%. Even the true mean voltage and exponent leave 3 to 4.5%. About 2% of
losses with no network therefore miss the 10% tolerance, whatever the first step: ratios from 0.92 to 1.07 gave the same count.

**A trip among neighbours.** One bus takes G03 for G04, or G05 for G06, with 99% confidence in a few percent of trips. A share of
76% covers a quarter of error. In a deep fault, 4 of 120 buses still name a far larger unit. Test: `KnownIssueCutOffRelay`.

**A fault that one bus does not see.** If it begins within a sample of the trip, a distant bus fits the plain signature with the expected
error. The fleet waits for the clearing, and that bus sees what it would see with no network. It must then open at 0.2 s, and so passes the fleet.

## Further attempts

| Attempt | Result |
|---|---|
| A return as flexible as a shed | Buses that open in a momentary cessation fell from 18 to 13%. Those that stay closed rose from 19 to 28% after a partial return, and from 10 to 15% with none |
| Five times the odds of a return | 20 to 16%, against 20 to 24% and 10 to 11% |
| 50 times less weight for a unit that contradicts its telemetry, for weak areas | 8 of 507 trips with no network broke, as before |
| No voltage term beyond an exponent of 0.12 | A regression favoured it, but weak areas' trips under-shed. Only small changes are now discounted |
| An emergency bound that always reaches the whole largest unit | Second losses with no network broke in 31 of 196, from 26, mostly by over-shedding |
| For a drifting sensor, no step without a jump, an opening or a change of voltage in the last 10 s | All 20 drifting relays still opened, within 4 s of their earlier time. Such events are common, and the first opening confirms the others. A lasting drift also reaches the fixed stage, which must open |
| Another early fit in a critical second loss | 30 against 31 |
| For `blackout-trip-is-undersized`, a fit that also starts at a lasting step of voltage | Of 130 trips of a weak area's last unit, relays that stay closed within 60% fell from 234 to 148. But 31 of 70 broke a promise, as before: the low voltage hides the remainder from top-ups. Beside a working fleet, late openings raised three over-frequencies by up to 0.13 Hz |
| For `blackout-loss-with-no-unit-is-undersized`, less of the simulated surplus, or also a voltage exponent of 0.3 | 6 and 8 of 150 broke, against 6. Over-sheds and under-sheds are already balanced. `blackout` seeds 260020081 and 260030140 shed 89.6 and 89.9% for this cause. Seed 260010065 sizes such a loss at 86%, and its late top-ups recover late |
| For `blackout-opposite-load-swings`, a first step of 85% if the relay's own load has fallen and frequency leaves time | 15 of 90 trips with changing load broke, against 6, nearly all by over-shedding in the top-ups |
| For `trip-in-fault-breaks-order`, at most 94% within 0.4 s of a deep fault's clearing | With no network, 6 of 60 large trips in a fault broke, against 4 |
