# Completing a cut with no network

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
