# A local opening just after a trip was taken for its effect

- **Found by** the authors, as the remainder of [opening-attribution.md](opening-attribution.md).
- **Symptom:** A trip had no effect, and a crew or a protection opened the breaker up to 0.5 s later. It was logged as the trip, and
  `restore --all` closed it.
- **Cause:** Only a manual trip was compared with the breaker's time, and only with its upper limit.
- **Fix:** Every trip explains only a loss of load between both limits: 33 to 160 ms with the default settings. If no load shows the time, and
  the contacts are later than that, the feeder keeps the trip's details and becomes `unobserved`.
- **Corrected:** The first version applied the lower limit to contacts, which part before the current stops, and did not wait for a sample
  that follows the poll (`ContactsMayPartLongBeforeTheCurrentStops`, `SampleThatFollowsALateContactDecidesWhetherItNeedsAName`).
- **A model tester broke the second:** the first sample after a gap in the stream was taken for the time at which the load stopped. Only load
  that flows after the deadline now refutes a trip (`GapInTheSamplesDoesNotRefuteATrip`). A gap that began before the write
  makes the feeder `unobserved` (`LoadThatMayHaveStoppedBeforeTheTripNeedsAName`).
- **Cost:** A breaker that is 1.5 times slower or faster than its settings has the cause `unknown`. An unloaded feeder with late contacts is
  restored by name.
- **Not fixable:** In one history the coil opens a healthy breaker after 60 ms. In another the trip circuit is broken, and a protection
  opens the breaker at the same instant. The response, both contacts, the counter and the load are identical. The first is every ordinary shed,
  which must restore; the second must not. Only a point for the protection's own trip could tell them apart, and not even
  that for a crew's opening. Looking for a fault in the samples cannot either: a crew's opening has none, and a high-impedance earth fault
  need not change the voltage or MW. A narrower window only moves the instant, since some delay must count as the trip's.
  With no measured load, late contacts of an earlier local opening likewise equal prompt contacts of the trip's.
- **Tests:** `AutomaticTripExplainsOnlyAnOpeningWithinTheBreakersTimes`, `LateOpeningWithNoMeasuredLoadClosesOnlyByName`, and
  `KnownIssueBreakerTracker.DistinguishesALocalOpeningFromASimultaneousTrip`.

A load of 3 to 10% of `peak_mw` passed for such a gap, as an independent model tester showed. Test: `LightLoadIsNoGapInTheSamples`.
