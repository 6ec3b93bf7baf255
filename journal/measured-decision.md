# The concentrators' measured decision

Code: `src/concentrator/{facts,estimation,decision}`, selected by `[system] measured_decision`.

## The problem

The older decision infers every loss from bus voltages, trusts that fit in open loop, and needs a leader whose peers agree on
who is absent. It grew to 7,700 lines, and p99 relief rose to 2 s. With unit meters and feeder readings, nearly every term of the
power balance is measured.

## The design

1. **Facts.** A concentrator merges its relays' reports into one reading for each substation and sample, and forwards readings
   and meters to its peers. Each has the whole grid and runs the same code, so there is no leader, membership or histogram. Rounds
   are prefixes of one ranking, so their union is the longest, which is within its own issuer's bound. One that has had a gap only
   passes on the rounds of a peer that has not.
2. **Balance.** Units, less feeders, less line losses of a DC power flow, is a *level* that only unmetered power moves. A Kalman
   filter fits its jumps and the unknown R/X. A unit with no believable meter is a playback model, in the same equation.
3. **Trips.** A meter's status needs the flows at its bus, by the relays' angles, as a second signal. In a fault it needs the fall
   of frequency, or the balance after the clearing.
4. **Other losses.** A jump is shed at its third sample if the flows show it at one bus with no Mvar, the modelled rotors took it
   up, and **the level before it shows that much unmetered generation.** That last test rejects resistive faults, which otherwise
   look exactly like the loss of a source. Anything in or after a fault waits for 1.64 s, or until frequency cannot.
5. **One limit.** `select_rank` keeps what is open or may open within 109% of a lower bound.
6. **Closed loop.** Unread openings are a surplus in the level. What frequency still needs is measured after the last opening.

## Method

`tests/concentrator/decision/fleet_rig.hpp` closes the loop with ideal relays and no network, at 0.2 core-seconds a scenario against
2.5 for a study. Counts marked *rig* come from it, on seeds from 3000, and omit failures that the oracle shares. They are tuning
figures. In the rig a cut-off relay never opens.

## What each change gained

| Change | Before | After |
|---|---|---|
| First version, with meters, the older relay logic and no backup trip | | 36 of 281 scenario files failed; unit relief p50 149 ms |
| Backup trip | Unit p50 149 ms | 100 ms |
| A unit's model error follows its swing three samples late | A trip inside four silent substations was never detected: the error grew as fast as the step | Relief in 157 ms |
| Line losses use the likeliest bus of a source, even if it is not located | 170 MW at a weak bus read as 98 to 127 | Within 10% |
| The swing equation uses the lower of playback and bus frequency, with measured load relief, and only after the last step | 210 MW for 156; rig `imitations` and `events` 10 of 160 in studies | 3 of 200 in the rig |
| Silent load that is too large for relief is not replaced in advance | 111 to 118% with the cheapest relays cut off | Held |
| A meter is checked against its model only while no fault has upset the model | Healthy meters were rejected after bolted faults; 4 false openings in 484 | 0 of those |
| Steps within 1.64 s of a clearing need a fall of frequency | A line trip's change of losses, 11 to 22 MW, was shed | None |
| The supply test allows for a source's own line losses | A second loss of 104 MW read as load, and took 6.1 s | Rig `relief_second` p99 157 ms |

## Wrong guesses and failures

- **A size as the difference of levels** before two steps included the drift between them. With no meters, telemetry's lag is such a
  drift, and turned 26 MW into 21. A size is now the jump alone.
- **Counting only significant steps** biased sums: +10 MW was dropped and the -10 MW that undid it was kept.
- **A concentrator that deferred to a peer sent no summaries.** Its relays then counted as silent at the peer, were replaced, and
  opened too: 339 MW for 281.
- **The swing equation as an independent rule** caused most early over-sheds. It is useful only for what the balance cannot see.
- **Playback after a fault is useless.** A sag's phase jump drives every model, and the errors add up: 480 MW for a loss of 68.
  Treating each rotor as rigid on its bus for that time halved the failures with no meters (rig `protection` 31 to 15 of 400).

## Why it is off

- **With no meters it is worse than the older decision.** The rig breaks 3% of its scenarios, and a few collapse. See
  [the decision with no meters](unmetered-decision.md).
- A few scenario files still fail with meters, in which the relays' new local decision takes part.
- It treats the grid as one island. The balance restricted to an island's buses gives that island's deficit, because its imports
  are then an unmetered source.

## Limits of the method

- A purely resistive fault that draws less than the unmetered generation, and over 27 MW, passes for its loss.
- Load that no relay measures lowers the apparent unmetered generation. A loss with no unit then waits for frequency.
- A unit whose output falls while its breaker stays closed is shed only as frequency needs it.
- Each sample refits up to 4.6 s of equations, and a changed explanation solves the power flow again for all of them. That is
  cheap at 40 buses and has not been measured at 2,000.
