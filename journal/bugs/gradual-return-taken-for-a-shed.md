# Cut-off relays took a gradual return for a shed

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `events_faults` sweep. Generation stopped in a deep fault and returned, and a cut-off relay opened at its deadline although the fleet had shed nothing.

**Cause.** The fit's model of a shed has later rounds, so it describes a gradual return up to e^20 times better than its model of a return. No prior outweighs that.
But the fleet holds a loss with no unit that began in a fault until 49.4 Hz, so a second step at a higher frequency is not its shed.

**Fix.** Such a step keeps its likelihood and counts as a return of its fitted size. That needs a dip of 0.03 pu, which a loss and its shed do not cause,
a step after the clearing, and no opening in the substation. A fit that names a unit is unchanged.

| Fresh seeds, with cheap relays or substations cut off | Broken studies before | After |
|---|---|---|
| Complete return | 21 of 30 | 16 |
| Partial return | 11 of 15 | 11 |
| Lasting loss with no unit | 5 of 15 | 5 |
| Unit trip | 5 of 15 | 6 |

With no network, relays opened in 29 of 60 complete returns in place of 37, and half of the MW (harness, before the condition on the clearing).

**Failed attempts.** Without the condition on the clearing, `trip-in-fault-leaves-relay-closed` failed. A dip of 0.012 pu gained nothing more.
Earlier changes of the priors are in [limits-of-one-bus.md](../limits-of-one-bus.md).

**Cost.** A few more relays stay closed after a partial return or a trip, and are replaced: 48 against 43 in those studies.

**What remains.** A distant bus sees a shallow fault only as a jump of phase, and its signature takes the clearing for a shed. A return in the last 0.5 s before the deadline
looks partial. Known failure `cut-off-relays-shed-for-returning-generation` now has the first of these.

**Test.** Scenario `cut-off-relays-see-gradual-return`, which was that known failure.
