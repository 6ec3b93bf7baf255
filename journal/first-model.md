# Why real trips had a longer tail than virtual ones

At `bbe9ea6`, relief had a p99 of 1,593 ms in 375 real trips, and 562 ms in virtual time. We suspected scheduling, and
after comparing the first 89 seeds, chance. Both were wrong. Among 221 seeds with a result in both, 8 of 48 real losses with no
unit took over 700 ms, against 1 in virtual time.

A profile showed relays installing a model just before the trip, and a new log line showed why. Real relays start over several
seconds. The leader built its first models from its first table, which in one run of 5,000 relays had 250 of 731 MW. A change of
loading must last 4 s, so the right models arrived at about the time of the loss. In virtual time all relays start at once.

| Option | Outcome |
|---|---|
| Let the bench wait longer | Rejected: a real system would keep the fault after each cold start |
| Rebuild whenever more relays report | Not built: several builds and transfers while hosts are busiest |
| Give a feeder that has not reported the others' ratio of load to peak | Kept. A silent feeder that was last seen open also counts. |
| Replace at once a model whose table had no report at all | Kept: 1.5 to 2 s after the first, from 5.5 s |

Eight of the slow seeds, each on 4 cores. The last row also has most of the [changes to wakes](host-saturation.md).

| Relief, ms; seed 71000... | 024 | 169 | 170 | 200 | 220 | 222 | 268 | 345 |
|---|---|---|---|---|---|---|---|---|
| Virtual | 308 | 282 | 226 | 248 | 131 | 150 | 396 | 536 |
| Real, as first measured | 587 | 596 | 1,299 | 840 | 549 | 555 | 1,296 | 1,286 |
| The old build again | 560 | 2,731 | 1,293 | 268 | 577 | 165 | 332 | 259 |
| With the fix | 330 | 322 | 243 | 271 | 152 | 155 | 337 | 543 |

The median real unit trip was 11 ms slower than its virtual one. Virtual time charges nothing for scoring, wakes or polling.
