# Batteries before customers

**Problem.** With two idle 25 MW batteries, a 36 MW trip shed 36 MW. A battery's droop gives 10 MW/Hz, so it does almost nothing at the 0.06 Hz that an exact shed leaves.
An island with a surplus also needed a way to command units.

## Design

| Question | Chosen | Other options, and why not |
|---|---|---|
| How does a command travel? | From each concentrator to the unit's meter, as its own message | In the summary: meters get no summaries, which go to relay hosts by shard and are nearly full after a split. Not built |
| What does it say? | An offset of the setpoint, cumulative, with an expiry. The largest of the unexpired ones applies | An absolute setpoint needs the unit's own dispatch, and fights secondary control. Increments are not idempotent. Not built |
| Who remembers the offset? | The unit's end, which reports it in every reading | A concentrator loses it in a restart, and three would have to agree |
| What if commands stop? | The reported part stays, and fades in 120 s. That is also the hand-back | A lease that ends at 0 turns each link failure into a loss. Holding for ever empties the battery |
| How does the cut count it? | As ledger entries of rank 0, so reservations, top-ups and the invariant needed no change | Subtracting it from the deficit shrinks the tolerance to 10% of the rest. Not built |
| How does the estimator see it? | The unit's model follows the meter while it has an offset | With no change the meter is rejected for leaving its model, and the relief reads as a drop of load. From the code; not run |
| Are feeders shed for an emptying battery at once? | No: in step with a 5 s ramp | Relays refuse a large round on a quiet trace. Not built |

## What each change gained

All on `examples/batteries`, with the profile `batteries`.

| Change | Before | After |
|---|---|---|
| The first version | 36 MW shed | 0 MW, with a nadir of 49.931 Hz in a study and 49.928 Hz on real processes. 1 of 60 broken from seed 707000000 |
| A cut-off relay waits 1 s for batteries that can cover half of the loss, and then measures the imbalance | 1 of 7 `cut_off` broken: the relays took the ramp for no shed and opened 28.7 MW | 0 of 39 in three later sweeps |
| An open status is a trip only once the estimator confirms it | 4 of 13 `meter` broken from seed 707000100: the command was withdrawn and still counted | Those 4 pass |
| The held part is what the unit has reported, and the model follows the nameplate's lags while the meter is silent | 1 of those 13: the withdrawn ramp read as a drop and a loss, and 16.9 MW opened | It passes with none. With the row above, 0 of 22 on fresh seeds |
| The offset does not fade in the first 10 s, and relief falls only to the estimate plus a standard deviation (not measured apart) | 1 of 200 from seed 707010000: 88% of a 50 MW loss, with a battery's substation and three others silent | 92% on that seed. 2 of 200 from seed 707030000, both below |
| A tripped battery's relief counts as the loss that the estimator gives it, and not as its command | A false trip in mid-ramp was confirmed at a part of the command: 66% relieved | 98% |
| The upper limit of a lowered battery decays to the new offset, and a drop of load lowers nothing inside the steady band (not measured apart) | A false drop of 3.7 MW lowered a battery, which then looked excessive: 13.4 MW opened beside it | None opens, and the seed two rows above has 100%. 0 of 150 broken from seed 707050000 |

**Wrong guesses.** Holding only the *verified* part looked safer than holding the reported part. It made a silent meter drop a healthy battery in the middle of its ramp, which no model
followed. The first judge also called it a fault when batteries backed off after a drop of load, though nothing else can.

**Cost.** A battery is slower than a breaker. On 30 `relief` scenarios from seed 707040000, the median relief time rose from 105 to 261 ms, and the median nadir
fell from 49.750 to 49.709 Hz. Neither run broke a promise.

**Other profiles,** before the last three changes. Of 40 `events_faults` from seed 707002000, two failed. One was the judge's fault above, and the other also fails with the batteries
disarmed. Of 40 `splits` from seed 707001000, six collapsed: four with no network, where no battery is commanded, and two that also collapse with the batteries disarmed.

With two 90 MW batteries at night, 170 MW are covered with no feeder and a nadir of 49.43 Hz. If both ignore the command, feeders have relieved the loss after 302 ms, and the nadir is 49.19 Hz.

**Open.** Of 100 more from seed 707060000, one fails: 154 MW with no unit at night. Disarmed, it sheds 112% and keeps 48.810 Hz. Armed, it relieves 115% and falls to 48.775 Hz.
Test: `slower-battery-relief-passes-minimum`.

## Not tried

- Opening feeders in place of batteries when the forecast nadir has no margin for their ramp.
- Raising a battery while a loss is still held, for 0.5 to 1.64 s. It is reversible, so it could lift the nadir of a loss in a fault, but each fault would then cycle it.
- A faster hand-back when energy is short. A battery with under about 70 s of energy at its output is exchanged for feeders although the units have room.
