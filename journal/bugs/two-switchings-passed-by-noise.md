# Two switchings of load were shed when noise raised their sum

**Found by** the scenario `two-switchings-open-nothing` with full wiring, after [a change of the balance](meter-noise-raised-line-losses.md) had moved its noise. Five feeders opened.

**Cause.** A lasting step with no bus was shed if it exceeded 10 MW, the sum of two switchings. That left no margin for the error of a step of 9.7 MW.

**Fix.** It must exceed that by its standard error. A located loss, and one that takes frequency low, are released as before.

**Cost.** A loss of 10 to 11 MW that no bus shows may wait for frequency to be low. No sweep has measured that.

**Test.** That scenario.
