# Signatures in real time and at 50,000 relays

Superseded by the [local decision](local-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

The signature decision was developed in virtual time at 460 relays, where computing is free. All figures
here are from one shared 32-core machine, whose speed varied by up to 50% between runs.

## The first samples on 2 cores

The first real runs of `largest-unit-trip` held on 4 and 8 cores. On 2, the first command came after 200 ms
instead of 80, and order broke with an inversion of 129 ms. A profile in 20 ms steps showed a feedback loop.
The 80 voters scored for 93 ms of CPU in the first four samples, in the real-time class. Reports waited,
so no summary was sent. Every reachable relay then decided alone, and scored for another 190 ms.

A scorer has about 520 Kalman filters of 1.1 KB. Its vector grew by doubling, past the 384 KB of resident heap.

| Change | Result |
|---|---|
| Reserve the filters once, and prefault 1 MB when a relay first becomes urgent | The loop occurred in one of two runs, with an inversion of 94 ms |
| Update only the baseline states before a filter's loss | No measurable gain; not kept |
| Plain loops under `target_clones` | No gain: GCC vectorized across the wrong dimension |
| Explicit AVX2 vectors, both channels in one pass, covariances stored apart from the pruned records | Voters' scoring fell from 93 to 52 ms, in one profile each. Three of three runs commanded by 95 ms. |
| Prefetch the signature rows, whose first load was 38% of the loop's samples | Not measured by itself |

We had expected AVX2 to halve the time in a study too. It gained about 15% there, since the filters come from memory.
The voters still fill two samples on 2 cores. One voter for each bus would halve that; it was not tried.

Session keys were derived at the first message, which takes two scalar multiplications. A concentrator would have done
that for 70 voters and 100 bus nodes during its first incident. Voters now send a heartbeat with each table, and keys
for bus nodes are derived at the start. We found this by reading, and did not measure it.

### Random trips still fail with privileges

`zomara bench` on seeds from 95000000, with ten or more clusters at once on separate cores:

| Cores | Scheduling | Seeds | Broken |
|---|---|---|---|
| 2 | Without privileges | 0 to 20 | 0 of 21; opening to commit p99 274 ms |
| 2 | With privileges | 21 to 29 | 4 of 9 |
| 2 | The same, with relays outside the real-time class; not kept | 21 to 26 twice, 27 to 29 | 9 of 15 |
| 2 | And concentrators and gateways too; not kept | The same | 4 of 15 |
| 4 | With privileges | 21 to 26 | 2 of 9 |

We had guessed that real-time relays starve the report threads, and the third row does not support that. The first row has
other seeds, so it does not isolate the effect of privileges. Builds may have competed with the last three rows. On 4 cores both
failures were a cut-off relay that never opened; the same scenarios hold in virtual time. On 2 cores the order broke too.
The cause was not found.

## Building the models

| Change | 40 buses | 200 buses |
|---|---|---|
| Before, core-seconds | 1.45, 1.46, 1.53 | |
| `-O3`, no `errno`, limited-range complex arithmetic | 1.22, 1.31, 1.33 | 14.2 |
| Abandon a power flow whose mismatch has not halved in 15 iterations | One flow fails, so no gain | 7.3 |
| A task for each hypothesis, on 4 threads: wall time | 0.43 s | 2.2 s |

The models were identical in every byte. Limited-range arithmetic was then removed, because clang-tidy rejects its option; the
remaining gain was within the noise: 1.44 to 1.65 s against 1.32 to 1.71.

At 200 buses, 1,192 of 5,836 power flows have no solution, and each ran
200 iterations. On four grids, none that converged went 10 iterations without halving.

The rest of the profile is flat: the network solution is 22%, and no other function passes 8%. A large gain needs fewer
simulations, or several in the lanes of one vector. Neither was built.

## Distributing them

Each relay fetched its own 120 KB. At 50,000 relays that is 6 GB, or 23 s with 16 concentrators at their rate limit.

| Option | Result |
|---|---|
| A higher rate limit | Not built. The control thread authenticates each copy, just after a trip. |
| Send a chunk to a host's relays together, so that bundles store it once | Not built. It still needs 4.7 million tags and deliveries. |
| The bus node fetches for its host | Not built. It would need tables, and a relay without a gateway a second path. |
| One relay claims the transfer, and the others read its file | Kept: about 90 transfers on 50 hosts |

Readers verify the hash from their signed table, so the file needs no trust. They poll at 25 different phases. A study
shares one cache among the relays of a bus.

## Work that grew with the whole fleet

| Change | Gain by itself |
|---|---|
| A table slice goes only to its two concentrators | An eighth of the datagrams, with 16 |
| The roster caches each relay's rank | The lookup was 4.2% of a 50,000-relay study, the largest concentrator function |
| The roster indexes relays by vector | The hash table was 3.1% of that study, and 5% of a real control thread |
| The plant concatenates frame parts, and sends one lane before the other | 0.23 to 0.12 cores at 6,000 relays, with the MTU raised from 1,500 to 60,000 |
| The runner sends a signal only to its node's host | 5,000 actions instead of 310,000 on 62 hosts, by count |

A concentrator still loads every relay's public key, because any may vote: 116 MB at 50,000.

Signing 50,000 rows takes 105 ms of the leader's 800. We did not sign in parallel: each thread would need its own view
of a key rotation. One signature on a Merkle root is the next step.

## Runs

At 6,000 real relays, five of five trips held. At 7,000, with compilers and studies using the rest of the machine, two of two
broke a promise. In one the leader missed summaries and no table was committed for 3.3 s. In the other a top-up left four healthy
relays closed. The kernel's autogroups divide the cores between sessions, whatever the nice values, so we suspect that report
threads starved. The same seeds held at 6,000 with each host in its own autogroup on a quieter machine; 7,000 was not repeated.

The servers and plant of a 50,000-relay deployment also ran, with 6,003 of the relays. All were armed. The plant's thread used
45% of a core, the leader's 36%, and each of 16 concentrators 17%. `docs/deployment.md` extrapolates from these.
