# What each part gains in relief time

**Problem.** Relief must be 180 ms at p50 and 250 ms at p99 with 10% of relays failing at the trip.
The third sample confirms a loss at about 50 ms, and breakers take up to 80 ms. So a cut that is
complete in one round gives about 140 ms, and each further round adds about 100 ms.

Each row turns off one part: `zomara sweep --profile relief --count 250 --set KEY=VALUE`, all on one
build, which was slower than the final one.

| Setting | p50 | p90 | p99 | Broken |
|---|---|---|---|---|
| Default | 221 | 242 | 260 | 0 |
| `use_fixed_rounds=true` | 393 | 408 | 415 | 1 |
| `use_step_evidence=false` | 458 | 748 | 966 | 2 |
| `use_silent_allowance=false` | 365 | 382 | 395 | 0 |
| `use_breaker_positions=false` | 231 | 264 | 303 | 0 |

Breaker positions gain least, because the voltage steps already show what opened. With that switch
off, a relay still signals its own breaker.

A bolder lower bound moved the median into the first round ([shed-policy.md](shed-policy.md)).
Sending a status 5 ms after a sample instead of 15 ms gained almost nothing: p99 243 to 242 ms.

## Traffic

At first every relay signalled, and both of its concentrators sent it a status every 20 ms. That was
right in virtual time and failed on small machines: each datagram wakes a process, and 12 of 12 runs
on 2 cores broke a promise. Now only relays that a loss can reach signal, a notice goes only to the
closed relays that it covers, and only the few dozen relays past the cut get an update at each
sample. With that, and cheaper wake-ups and estimates, 50 of 52 runs held. The share of each change
was not measured.
