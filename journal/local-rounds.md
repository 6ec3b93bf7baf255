# Completing a cut with no network

Superseded by the [local decision](local-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

**Problem.** With no wide-area network, 3 of 810 trips missed the recovery, relief took 834 ms at the median, and in
20% of trips a running relay stayed closed below an opened one. Relays' medians for one 42 MW loss ranged from 32 to
48 MW, so each had its own idea of where the cut ends.

What they do agree on is the share of the loss that has been shed, because the bus's coupling cancels in the ratio of
two voltage steps. If all start from the same reach and multiply it by a function of that share, they stay equal. The
difficulty is a common start near the end of the cut: from a fixed 30 MW, a 150 MW loss needs about 13 rounds.

Each row is `zomara sweep --profile blackout --seed 1000 --count 200` (150 in the first). Gaps are trips with a running
relay closed below an opened one.

| Design | Broken | Gaps | Widest, ranks | Relief p50, ms |
|---|---|---|---|---|
| Each relay's own reach, from 440 ms, every 200 ms | 1 | 21% | 42 | 537 |
| Start at a power of 3; a relay that sees load shed while far behind moves up one power | 11 | 13% | 37 | 808 |
| The same with a stricter test and smaller steps | 1 | 15% | 58 | 714 |
| Powers of 2.2 | 0 | 15% | 57 | 797 |
| Powers of 3, and a relay far ahead moves down | 1 | 14% | 49 | 727 |
| Powers of 2.5, moving only down | 0 | 13% | 60 | 837 |
| Bands, and the parity of the last one read from the trace | 0 | 6% | 19 | 819 |
| The same with a rewritten estimator, whose share differed by 0.003 between relays | 0 | 10% | 65 | 632 |
| First rounds limited by the 1% quantile, at most 9 rounds | 0 | 12% | 24 | 918 |
| By the 5% quantile, at most 13 rounds, and a series that sheds nothing ends | 0 | 6% | 16 | 913 |
| The share taken from the voltage steps alone | 0 | 2% | 16 | 914 |
| **Larger steps in a large cut** | **0** | **2%** | **16** | **826** |

A private choice of the starting power always splits the fleet for some losses, and correcting it upward over-shed by
up to 38%. The parity removes the choice. Even bands of the ranking open at 440 ms and odd ones at 540 ms, every trace
shows which round shed more, and bands of one parity are a factor of 4 apart. In 1 of 400 later trips a single relay beyond
the cut decided the parity (82 MW for 71), so after less than 5% the reach starts a quarter lower.

The price is speed: the first row is 290 ms faster. It was not kept, because its ragged edge also makes the size of a
small cut random (47.6 MW for 42.2). The limit on the first rounds has the same reason (47.6 MW for 42). The version with
powers is in the commit "Give cut-off relays and the connected fleet separate time windows".

With the changes below, 400 further trips (`--seed 2000`) broke no promise. 2.5% had gaps, of 3 ranks at the median and 12 at
most, and relief took 822 ms at the median. So the order improved and the speed did not.

## Sharing time with connected relays

A relay cannot tell a blackout from its own isolation, so its rounds can race connected relays that are replacing it.
Rounds therefore have fixed times, and connected relays follow the same schedule on their own traces.

| Failure | Cause | Fix |
|---|---|---|
| 48.43 Hz | Connected relays waited through one series after another for a dead block | In a large loss only ranks past 50% are uncertain; lower ones would have opened |
| 35 MW for 17.6 | The two sides disagreed on whether a small loss had a first series | A small loss has no rounds |
| 72.9 MW for 44.3 | Connected relays waited a second for a series in which nothing opened, and relays that lost their statuses meanwhile joined it | Such a series ends after two rounds, and nobody joins one |
| Collapse after two trips | An urgent round opened the odd band in the even round, and the reach started a band too high | No urgent round among the first two; a round adds at most what the relay's own trace shows missing |
| 60.7 MW for 52.2 | A relay that fell silent with a lease is listed at position 0, outside the uncertain range | That position always counts |
| Order broke in 2 of 5,825 `protection` scenarios | A silent substation kept the fleet 8 to 14% short, its small top-ups kept the series running, and a cut-off relay opened above the cut | After the first two rounds only ranks past 75% are uncertain, and 3.5% of the loss is not counted |
| 65.5 MW for 48 | The notice of a round opened 16 lower ranks that had been replaced | A round sends no notice |

## Without voltage steps

With `--set use_step_evidence=false` the share is not common. 8 of 80 trips broke a promise and 43% had gaps, against 4 of
40 and 38% before these changes.

## A probe instead of the parity

The parity rounds had two faults. They began at 440 ms for every loss, and the window of a small loss settles at 340 ms, so
connected relays had no time between the two: cut-off relays completed the cut (48.5 MW for 43.8), or met a top-up (50.8 MW
for 45.0). And the common reach began up to a factor of 2 too low, which cost idle rounds.

The first round now passes down the ranking, 100 ms for each halving of the position. The mean time of the shed load gives every
relay the mean position of that load, and with the shed share, the tabled MW for each unit of share, failed relays included. The
slots are exact common knowledge, so connected relays doubt only the positions whose slots are near. A 45 MW loss has its slots at
about 650 ms, after they have finished. The probe also adds one standard deviation of feeders less than is missing.

| `blackout`, 400 trips from seed 2000 | Broken | Trips with a gap | Relief p50, ms |
|---|---|---|---|
| Parity, on the build above | 0 | 2.5% | 822 |
| Probe | 0 | 3 trips | 725 |

On one build, with 300 and 600 trips of 40 to 170 MW, half of them with no unit, p50 went from 807 to 721 ms, p99 from 1,307 to 911 ms,
and gaps from 5.7% to 2.8%. With a line fault in each trip and late relays in a third, gaps stayed near 20%.

| What failed on the way | Fix |
|---|---|
| 48.4 MW for 44.4: a round aimed at 104%, and one feeder is 6% | The target is lower by one feeder |
| The test for a stalled cut looked back to 240 ms, saw the openings of the 180 ms sample, and delayed the series by 800 ms | The first series looks back 100 ms |
| Connected relays shed 1% just before each series, took it for the probe, and waited 1 to 2 s | Load that opens too soon for any slot is not the probe's, and an idle reach stops at 1.4 times the probe's result |
| 49.5 MW for 43.5: a phase spike counted as a critical frequency, so connected relays stopped predicting the series | The three samples before it must be low too |
| 11 of 150 pairs of small losses over-shed: a probe from position 0 took so long that the rounds began inside it, or it assumed an unconditional cut that had not run | The lowest positions share one slot, and a probe starts from the relay's real reach |
| 89.4 MW for 100, when the network failed just after a first cut that notices had extended | After an idle probe, the next starts at the load that the trace shows shed |
| 6 of 80 trips with voltage noise or no step evidence over-shed, because that share shows openings late | A share that ever falls triples the period of the rounds. 1 of those 80, and 2 of 40 on a later build, end just under 90% instead; the parity rounds broke none of the 80. |

Rejected on paper: a reference block of known MW that opens at its own time, because 10% of failed relays in 15 feeders is an error
of 8%; and a later start for small losses, because relays disagree on which losses are small.

## A search past stuck breakers

If every server failed while the connected cut was inside a block of stuck breakers, each probe passed one more feeder, every 800 ms,
and the incident ended first (38.6 MW for 45.0). An idle probe gives no common reach. So from 4.44 s, when connected relays have passed
any such block, a relay whose statuses stopped searches from a fixed position. Its step is the missing load rounded down to a power of 2,
which is nearly always common, because openings had calibrated those relays.

With 23 or 46 stuck breakers at the end of a cut of 40 to 75 MW, and servers that fail 0.5 to 1.6 s after the loss, 12 of 30 scenarios
under-shed before, and none of 160 after. Four of those had a gap in the order, all where it is not promised.
