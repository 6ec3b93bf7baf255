# Sweeping short circuits, splits and whole substations

**Problem.** No profile had a fault that the network solves, the verdict knew one island, and no figure said whether a collapse was the system's own doing.

## The verdict

- **An island's deficit is its import** before the split. If a loss of the last 10 s is still being shed, the import omits what that loss left,
  so the island's imbalance replaces it. Accepting anything between the two was rejected as easier than the promise.
- **Repeated losses.** An infeed of 70 MW that stopped three times and then blocked had a deficit of 280 MW, so that 42 to 308 MW passed.
  Generation that returned at the same substation now counts once, and 63 to 77 MW passes. The lower limit is the larger of the old and the new,
  because with added load the new one alone could be lower.
- **Harm is compared bus by bus.** The first version compared whole runs. In 9 of 24 splits the oracle collapsed too, in the traced ones mostly as the surplus
  island tripped on over-frequency. That hid a collapse of the other island which fixed stages avoid.
- **A harmful run is never excluded,** even if the oracle fails as well.

## Baseline

The decision of `c057425d`, with `unit_meters` and `backup_trip` off, from seed 1000:

| Profile | Scenarios | Excluded | Broken | Harmful (collapses) | Runs with a false opening | Relief with broken as never, p50 and p90 |
|---|---|---|---|---|---|---|
| `short_circuits` | 200 | 8 | 45 | 3 (0) | 24 | Never, never |
| `splits` | 100 | 10 | 67 | 25 (12) | 5 | Never, never |
| `substations` | 120 | Not run | 1 | 0 | 0 | 239 ms, 2,031 ms |

| `short_circuits`, broken of those not excluded | Connected | A tenth cut off | No network |
|---|---|---|---|
| No loss | 2 of 55 | 12 of 42 | 10 of 40 |
| A unit or station trips | 4 of 24 | 8 of 16 | 9 of 15 |

A split with a deficit broke 54 of 58 times. `substations` first drew the loss's own area in a fifth of its scenarios, and none of 150 broke,
although such failures were known. It is now half. Its main finding is still the time: a silent relay is awaited for 2 s.

## Where a study's time goes

`perf` on six `relief` scenarios on one thread, 3.0 core-seconds each on a busy machine, with meters on. Nothing was tuned.

| Share | Work |
|---|---|
| 33% | Training response models: the vector solver 24%, fitting and drawing 9% |
| 15% | The three concentrators |
| 14% | The 460 relays, and 3% more in traces that they share with concentrators |
| 11% | The C library, mostly `malloc` and `free` |
| 5% | The study's drivers; the lookup of random streams is 0.6% |
| 4% | libsodium |
| 2% | The coordinators |
| 3% | The plant and the scalar solver |

A sweep's cache of models matches only equal inputs, and measured loads differ in every scenario. Training is therefore the first thing to save.
