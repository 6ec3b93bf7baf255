# With real devices, closings and openings had no time

**Found by** an independent tester of the connectors, on real processes with software devices. The simulated plant never
shows a breaker as unknown, so no study and no accounting test could see it.

**Symptom.** No closing that Zomara commanded over Modbus or GOOSE had a time, so every outage counted 0 minutes. If the
contacts followed the load by 30 ms, 13 of 13 openings had none either, and no inertia was measured.

**Cause.** A gateway shows a breaker as unknown from a close pulse until it has read and saved the closing, and from the
sample in which a trip stops the load until the contacts follow. The relay gave no time to a movement whose previous
sample was unknown, however briefly.

**Fix.** `MovementTimer` dates the movements.

- A movement keeps its time if the breaker was known, in its previous state, within 0.8 s: its travel, and the 0.5 s that
  contacts may take. For an opening, the gateway's flag still enforces 100 ms.
- A tripped feeder's opening has the time of the first sample without its load, which the gateway already flagged for the
  shed decision. The gateway calls it timed if the previous sample with load is at most 100 ms older.
- The inertia recorder took an untimed opening for a feeder that was open before the trip. It now discards that trip.

**Rejected.** Dating an opening by its contacts: at 400 ms late, the inertia fit would take the relief for inertia.
Sending a time on the process bus: a reading has no spare bits, and the previous release shares the layout in an upgrade.

**Results.** 0 of 3 closings are untimed, against 3 of 3. With contacts 30 ms (GOOSE) and 400 ms (Modbus) late, 0 of 13
openings are untimed, and inertia is committed.

**Cost.** 24 bytes for each breaker of its substation in each relay. A closing's time is as late as its contacts.
Records that earlier releases wrote without a time still have none.

**Tests.** `ClosingLogTest.RecordsTheTimeOfAClosingThatIsUnknownDuringItsTravel`,
`UnknownBreakerTest.OpeningHasTheTimeAtWhichItsTripStoppedTheLoad`, `OpeningThatASlowDeviceReadsInTimeHasItsTime`,
`PendingCommandTest.ClosedContactIsUnknownAfterATripHasInterruptedTheLoad` and
`TripFitTest.DiscardsATripWithAnUntimedOpening`.
