# Closing the loop on another simulator

The first estimator passed every sweep on a plant that shared its voltage formula, and failed on AC
physics. The ANDES scripts of that time were open loop and shed nothing. The plant's dynamics can now
be another program, and `tools/andes` is one.

## `run` with a slow simulator

A sample is four 5 ms steps, plus one for each breaker. A 170 MW shed opens about 100 breakers, so even
a simulator that takes 1 ms a step is late exactly when it matters.

| Option | Outcome |
|---|---|
| Publish late samples | Not built. Relays discard old samples and commands expire, so the verdict would measure the simulator's speed. |
| Exit with status 2 when late | Not built. It would refuse ANDES on every large trip. |
| Scale every clock | Not built. It needs a change to each timer and futex wait of the protection code, and cannot reach etcd. |
| SIGSTOP the nodes | Not built. Their monotonic clocks go on, so it is a `pause` fault on the whole fleet. |
| Pause the sample clock | Chosen: one shared word, which only the plant writes. |

On 460 relay processes, ANDES paused the clock for 1.4 s of a 15 s scenario, and both checkers passed the
record. With 5 s added to its start and 12 ms to each step, the clock paused for 32 s of a 12 s scenario,
and a crash of 20 relays that was due at 1.5 s began at 1.5001 s. That run broke promise 1 with the
old shed decision, as did `study` on the same scenario. The fault injector had converted
scenario times to monotonic deadlines 400 ms ahead, so it now waits on the sample clock.

The cost: monotonic time goes on. Tables age faster in scenario time, and computation and network delay
look shorter. `run` says so in a warning.

The program's path reaches the plant through the environment. Sending it in `StartRun` was simpler, but
would let the holder of a control token execute any program on a host.

## Making ANDES fast

ANDES's integrator assembles and factorizes the Jacobian in each Newton iteration. The tool keeps its
residuals and Jacobians, predicts each step linearly, and reuses the KLU factors until the bus angles
have turned by 0.1 rad, since Motor3's equations rotate with them.

| Tolerance on the last correction | 3,000 steps | Largest change of measured frequency |
|---|---|---|
| 1e-7 | 9.0 s | |
| 1e-3 | 2.9 s | 0.02 mHz |

In a closed-loop study, 3,714 steps took 4,368 evaluations and 256 factorizations. Evaluation is 62% of
the step time, all of it NumPy call overhead in ANDES. Its Numba option was not tried. Import and
initialization take 1.5 s, and a study simulates only 1.7 s beyond its `duration_s`, arming included.

## What ANDES needed

- Its damping is `D (w - 1)`, against nominal speed. At 1% under-frequency that is about 4% of each
  rating, at once: a free governor. The tool adds `D (w_mean - 1)` to the torque.
- The first version used the previous step's mean. The built-in plant then differed by up to 1.53 mHz,
  always with ANDES 0.3% shallower. `D h / 2H` is 0.3%: the lag acted as inertia. Predicting the mean
  left 0.45 mHz over 35 trips. The error was the tool's, not the plant's.
- Motor3's power flow starts from a slip of 1, so the tool supplies the running solution.
- A GENROU with `u = 0` has no state to return from. Each machine has its own transformer instead, which
  is what opens and closes.
- Setpoints bypass the turbine lags, as in the built-in plant, because dispatch assumes that they do.

The machine, exciter, governor, motor and line equations are ANDES's own. The Mvar schedule, the static
load's frequency term and the frequency divider are the tool's, and follow the plant's definitions, so
the comparison is no independent check of those.

Over 75 seeds of the largest trip, all started in equilibrium. The 60 with a shed at 250 ms stayed above
48.8 Hz and their swings decayed. The 15 without one fell below 47.5 Hz, and 14 ended in a blackout.
None gave a numerical error.
