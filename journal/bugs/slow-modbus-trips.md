# Slow modbus trips

- **Found by** an independent model tester, on real processes.
- **Symptom:** Responses of 30 to 150 ms dropped trips and over-shed.
- **Cause:** Trips expired in the gateway's queue, and old positions counted as current.
- **Fix:** Queued trips wait up to 2 s, and the relay reports `opening` until the breaker is read. Before the concentrator used that report, 100 ms still shed 319% and collapsed the grid, and 30 ms shed 116%.
  With it, 15 runs from 30 to 195 ms, three of them on the built-in grid, shed 98 to 111%, all within the tolerance. Contacts that were
  reported 100 ms late still shed 129%; a closed contact is now unknown once a trip has stopped the load, which gives 98%.
- **A second cause** showed in 4 of 7 later runs at about 100 ms, which shed 116 to 135%. All of a device's openings were dated at the poll that followed
  its writes, up to 0.3 s late. The estimate then saw load open with no effect, and a second round followed. The shed now dates an
  opening by its load (`IsInterruptedFromTheSampleThatShowsATripUntilItCloses`). Then 14 runs from 30 to 195 ms
  shed 97 to 103%. Without a feeder's PMU it is still dated late; with one PMU of four down, 3 runs at 100 ms shed 98%.
- **Not fixable:** The order. At 190 ms, the four trips of one device were written at 242, 436, 628 and 819 ms. Writing several coils in one
  request needs adjacent addresses and a function that not every device has, and the request in flight alone can take 190 ms.
  So the gateway predicts the wait from its polls and raises the alarm, and the table does not arm those feeders. They stay `silent`:
  disarming a whole fleet of slow devices would leave only the fixed stages.
  A tester found that one withdrawn breaker hid this fault for the device's other feeders; both are now reported.
- **Tests:** TripQueueMonitor, SlowDeviceIsSilentAndUnreachableDeviceIsDisarmed, ClosedContactIsUnknownAfterATripHasInterruptedTheLoad,
  TripWaitsOnlyForADeviceThatKeepsResponding, StaysOpeningUntilItIsRead.
- **Two suspicions did not hold.** A recovered device's feeders were armed again within 3 s, after outages of 2 and 36 s and after 8 s of slow
  responses. A slow device's cut-off relay stays `silent` until its table expires (`SlowDeviceDoesNotDisarmACutOffRelayBeforeItsTableExpires`).
