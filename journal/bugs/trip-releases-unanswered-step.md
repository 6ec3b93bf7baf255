# A trip released errors of the balance

**Found by** two independent testers. A meter that read 6% high, or relays that started late, added 10 to 50 MW to a trip within 10 s. For 50 s after a trip, a silent meter
during a unit's start opened 12 MW with no loss.

**Cause.** `may_release_step` released any located step while `is_shedding`, with no fall of frequency. That flag also outlived its incident by 40 s.

**Fix.** The flag ends with its incident. During one, a step needs a fall, or an imbalance of half its size. A step that frequency had not answered before the next loss is never released.

**What failed.** An imbalance of a quarter of the step is within the wander, and released 8.5 MW. The [bound](../shed-bound.md) alone left 33 MW for 24.

**Cost.** A small further loss that a surplus hides is shed only once frequency needs it.

**Tests.** Scenarios `old-balance-error-before-trip`, `returning-substations-before-trip` and `restart-ramp-with-silent-meter`.
