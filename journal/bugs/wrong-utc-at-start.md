# A host that started with a wrong UTC never joined the fleet

- **Found by** the authors, as the remainder of [utc-step.md](utc-step.md).
- **Symptom:** After its UTC was corrected by over 60 s, the host's messages were still dropped. Its relays stayed on their fixed stages
  until an operator restarted it.
- **Cause:** The sample clock ignores such an error, because UTC may be the wrong one. It cannot step back under running nodes.
- **Fix:** A message from another host proves that the sample clock is the fleet's, and leaves a marker in the runtime directory. With
  no marker, an error of over 60 s for 10 s makes the gateway request a reset. The supervisor stops the nodes, removes the process bus,
  and starts them. A PMU that agrees with the sample clock, or frequency outside the steady band, defers it.
- **Rejected:** Resetting whenever the PMUs agree with UTC. One faulty GPS receiver can step both, which would take a healthy host out of the fleet.
- **Cost:** The host's relays do not protect during the restart. A host that has been cut off since its start, and whose UTC then
  becomes wrong, follows it unless a PMU disagrees; it resets again when UTC is corrected.
- **What remains:** Hosts that started with the same wrong UTC share a clock, so they work together and raise `device_host_fault`.
  They have the inputs of a healthy fleet whose time source has stepped, which must keep its clock. A sole host is such a fleet.
- **Tests:** `ResetsTheClockOfAHostThatStartedAnHourWrong`, `ClockStatusTest`, `ForbidsAClockResetIfThePmuAgreesWithTheClockOrFrequencyIsAbnormal`
  and `KnownIssueClockCorrection`. The supervisor's part has no unit test. It was run on real processes, with a preloaded library that shifts one host's UTC by an hour.
