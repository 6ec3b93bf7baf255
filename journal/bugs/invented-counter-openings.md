# A counter's steps invented openings

- **Found by** an independent model tester of the devices, on real processes, and by reading.
- **Symptom:** One opening had two entries if the counter went 1, 0, 1, or if the contacts lagged it by 0.6 s. It had 38 if a
  failover fell between a reset and its preset. A preset by up to 100 without load was logged as that many openings.
- **Cause:** A step of 1 was always trusted, and any step up to 100 unless every single sample showed load. The baseline from before a
  reset was not saved. The counter was applied after 0.5 s although the load had not returned.
- **Fix:** The previous baseline is saved. A return to it adds nothing, unless it is a step of 1 in a polling gap or after a close
  pulse. A counter that rises faster than a breaker can reclose is a preset. Flowing load refutes any step, despite a lost
  frame. While the load is absent, the counter waits 3 s for the contacts.
- **Cost:** An open breaker whose counter returns to 1 is restored by name, because a crew's closing onto a fault looks the same.
- **Not fixable:** A preset during an outage, on a feeder without measured load, equals that many test operations, and is counted.
- **Tests:** `CounterThatReturnsFromZeroAddsNoOpeningAcrossARestart`, `PresetBetweenTwoPollsAddsNoOpeningWithoutAStream`,
  `CounterStepAddsNoOpeningWhileLoadFlowsDespiteALostFrame`, `ContactsThatLagTheCounterGiveOneExplainedOpening`.
