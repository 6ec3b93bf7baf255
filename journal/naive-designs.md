# Naive designs

Three switches reproduce known failures, so that tests can show them gone. `scenarios/naive/` has a
file for each, and [docs/studies.md](../docs/studies.md) has their results.

`naive_independent_shares` makes each relay act on its own RoCoF, and add a new reading without
waiting for other relays' breakers.

| Reading period | Result |
|---|---|
| 60 ms | On 64 large trips the mean over-shed was 15.7%, against 13.3% for `local_rocof`, which waits. The phase jump of the first openings usually spoils the second reading, so this showed disagreement and hardly any double counting |
| 40 ms, before any breaker opens | The deficit is counted twice. Trips of 100 MW or more then pass 52 Hz and trip other units, which leaves no single deficit to compare with |

That collapse first kept the period at 60 ms, which was the wrong conclusion: a smaller loss shows the
failure without one. At peak, with seed 1:

| Trip | Readings of the relays that opened | One reading (`local_rocof`) | Every 40 ms |
|---|---|---|---|
| G04, 80 MW | 70 to 93 MW | Sheds 85 MW | 168 MW |
| G06, 48 MW | 39 to 55 MW | Sheds 44 MW | 78 MW |

The scenario file uses G06, whose readings are 43% apart. The column with one reading is the control:
disagreement alone does not cause this over-shed.
