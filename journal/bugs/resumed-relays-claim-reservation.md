# Resumed relays opened beside their replacements

**Found by** the `stress` sweep, with seed 141000092, after a change of the rounds' timing. 23 relays resumed as they were replaced, and 68 MW was shed for 48.

**Cause.** An excluded relay opens if its latched table puts it within the round's reservation. These had been paused at the onset, so they latched a table
that omits the opened feeders, in which they were the cheapest.

**Wrong guess.** That the round had included them as [late relays](late-reports.md).

**Fix.** Such a relay subtracts from the reservation the load that its table lacks against the recent ones.

**Failed attempt.** Refusing every table from after the onset. Most omit nothing, and scenario `loss-overloads-lines` then broke the order.

**What remains.** A restarted relay has no earlier table to compare.

**Test.** Scenario `replaced-relays-resume-with-new-table`.
