# A failed 52a was trusted against the load

- **Found by** independent model testers of the devices.
- **Symptom:** With no 52b, a gateway that started while a device's inputs read 0 logged 12 false openings. A breaker whose 52a failed
  while it was open was shown as open after it closed, and a tag was accepted on the live feeder.
- **Cause:** The load refuted only a change from a closed reading of the same process. A gateway's first poll also precedes its first sample.
- **Fix:** The saved position replaces the previous reading, and a first reading that would add an opening waits up to 6 s for a sample.
  Load that returns under an open 52a makes the breaker unknown. Inputs and a counter that all read 0 are doubted for 10 s, unless
  the load has stopped.
- **A model tester broke the first version:** a gap of 0.25 s in the samples ended the doubt. Once load has refuted the contact, only an
  interruption or the counter ends it (`FailedContactStaysDoubtedThroughAGapInTheSamples`).
- **Cost:** With the PMU down, such an opening is logged that much later. With no load, counter or 52b, nothing can refute a 52a.
- **Tests:** `SuccessorDoubtsAnOpenContactUnderLoad`, `OpenContactIsUnknownOnceLoadReturns`,
  `ZeroInputsOfAStartingDeviceAreNoOpeningWithoutAStream`.
