# Openings that only the load showed were not logged

- **Found by** the authors without a counter, and by an independent model tester of the devices with one.
- **Symptom:** An opening that was reclosed in a device outage was not logged. With a counter, a crew's reopening was lost too, and
  `restore --all` closed it: either the device had no power and did not count, or it had once missed an opening.
- **Cause:** A mapped counter disabled the evidence of the load. A counter that had missed an opening kept a baseline one behind for
  ever, so its next step only caught up. Load that stopped and returned was ignored, as possibly the customers' doing.
- **Fix:** Across a polling gap the load counts, with or without a counter. An interruption must be abrupt, at normal voltage, last
  0.24 s, and lie wholly between two polls. It is counted during the outage: the first version waited for the next poll, and lost it in a failover. A baseline catches up after 3 s. A counter that is later still, with no polling gap, returns to
  the previous baseline and adds nothing.
- **A model tester broke that:** late contacts repeated a cycle that the load had counted, so 19 of 288 random episodes were logged twice. A contrary
  contact is now ignored for 0.5 s and one poll after such a count. A late contact that reads open just after the load returned is trusted,
  and one that reads closed just after it stopped is not (`LateContactsAndTheLoadCountOneCycleOnce`).
- **Later:** [fast-reclosing.md](fast-reclosing.md) covers cycles between polls under 0.5 s apart.
- **Cost:** A downstream recloser that interrupts over 97% of `peak_mw` during a device outage gives the same inputs, and is now logged as an
  opening without a time. That is rarer than the breaker's own reclosing, and a lost opening is worse.
- **Not fixable:** With neither a counter's step nor a measured load, the inputs equal those of a breaker that did not move.
- **Tests:** `CountsAnOpeningThatIsReclosedBetweenPollsWithoutACounter`, `LoadCountsAnUnreadOpeningOnceWhetherOrNotTheDeviceDid`,
  `CounterThatMissedAnOpeningStillShowsTheNext`, `LoadThatFadesDipsOrStopsUnderAClosedReadingIsNoOpening`.
