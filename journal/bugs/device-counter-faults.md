# Device counter faults

- **Found by** independent model testers, on real processes.
- **Symptom:** A preset, reboot, bounce or changed `counter_point` invented openings, and a reset lost one. A closing that
  could not be saved blocked trips. After an archive, a reset raised no alarm. A late reading logged a decayed load and a late time.
- **Cause:** Every small counter step and every 52a reading was trusted, and an unsaved closing was withheld without limit.
- **Fix:** Presets are recognized, a baseline names its register, and a reversal within 50 ms waits. Flowing load refutes an open
  contact or a counter's jump, and interruptions confirm the openings of a reset counter. A closing is withheld for at most 500 ms.
  The gateway flags an opening as untimed, and the relay logs the load from before the interruption.
- **A tester broke the first version:** any change of the counter supported an open contact, so a restarting device whose counters
  also read 0 logged 12 openings. Only a step of 1 does now.
- **Not fixable:** Without load measurements, a counter that goes from 57 to 1 is either a reset and an opening, or a
  replacement that was tested once. None is counted.
  A breaker that is open at the first start gives the same inputs as one that opened while its host was
  down and lost its disk, which must be logged; so it has one entry, with no time.
- **Tests:** BreakerTrackerTest, ContactDebouncer, `LateExternalOpeningHasItsEarlierLoadAndNoTime`.
