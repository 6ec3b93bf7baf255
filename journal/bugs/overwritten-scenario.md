# A second study replaced the user's scenario

An independent model tester of the commands and input files found it with the released programs.

A first study into the scenario's own directory made that file part of its record. The writer now leaves a marker file
when `scenario.toml` is an input, and refuses to replace it. Test: `RecordWriter.NeverReplacesAScenarioThatItDidNotWrite`.
