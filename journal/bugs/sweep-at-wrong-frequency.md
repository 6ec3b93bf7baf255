# A sweep ran a 60 Hz grid at 50 Hz

**Found by** a model's review of the project's own records.

**Symptom.** `sweep --grid examples/small-island` used 50 Hz without a message, unless given `--set nominal_hz=60`. So did `bench`,
`validate` and `compare-plant`.

**Cause.** The frequency is a `[system]` setting, and these commands read only the grid's CSV files.

**Fix.** They default to `nominal_hz` of a `deployment.toml` in the grid's directory. Five CSV files alone state no frequency, so they
still need the option.

**Test.** `Generator.TakesTheNominalFrequencyFromTheGridsDeploymentUnlessItIsSet`.
