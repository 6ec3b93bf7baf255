# The oracle's plant started later than the run's

**Found by** an independent model reviewer of the judges, as `relief` seed 74006287; traced on seed 160030167.

**Symptom.** A drawn grid swung apart while the fleet was arming, and units tripped before the scenario's loss. The oracle survived, so the
sweep counted an avoidable collapse.

**Cause.** A study's plant runs 3 to 5 s before time 0, and the oracle's started at time 0. The loss then removed the destabilizing source in time.

**Fix.** The oracle's plant starts when the study's did. On three such seeds, the first unit now trips at the same sample in both.
Such a run is still a collapse, and is excluded only if the oracle shares each of its violations.

**Test.** `Oracle.StartsItsPlantWhenTheStudyDid`.
