# IEC 60870-5-104

**Problem.** A utility's SCADA could neither read nor command Zomara without an HTTP adapter of its own. Debian has no library for the protocol,
so the codec and the link are written here, without I/O.

## Events across a failover

The protocol's only acknowledgement is N(R), which ends with its connection. The options were judged on paper; only the last was built.

| Option | Why not |
|---|---|
| A queue in each coordinator's memory | A standby repeats everything since its start, and a restart loses the queue |
| Cursors gossiped and kept on each disk | A coordinator has no disk, and a restart of all would lose them |
| A new stream in the store | One more record in each write, and a new key that earlier releases must skip |
| A cursor by log index | Alarms have none, and an archive or a restored backup renumbers the log |
| **A time in the store's head** | Chosen: about 20 bytes for each master, in a value that every write replaces anyway |

Events derive only from committed records, so each coordinator has the same ones with the same tags. Writes are serial, so the submission time of a
write orders them. Each event carries two bounds on its write's time: the cursor advances only to the lower, and another coordinator skips only by the upper,
plus 0.5 s for the clocks of two leaders. Either error repeats an event and loses none. One time alone would not do, because a follower that lags reads several writes at once.

**Wrong guess.** After a restart, the replay was sorted by the events' own times. An alarm's record has no commit time, so it gets a minute of
margin, and one alarm in front kept a minute of acknowledged openings from being skipped. The test showed 4 events for 3. The replay is now sorted by write.

**Limit.** An alarm that is committed over a minute after it changed, and not acknowledged, is not replayed by a coordinator that starts later. Its state is sent.

## State beside events

A position is read before its record is committed, and during a store outage only read. Sending both at once would give the master the untagged
change first, and the tagged one would be no change. An untagged change therefore waits 1 s. In the other order, a committed event overrides the
follower's older reading for 1 s. The server remembers what it last sent for each point, which also corrects the state after a late or repeated event.

## Commands

An execution becomes an `HttpRequest` in the same queue as HTTP's, with the account's token, so roles, limits, forwarding, interlocks and audit have one copy.
The cost is that a coordinator's file holds those tokens and not only their hashes; the same file holds the key that signs breaker orders.
A negative confirmation means that nothing was operated, so an outcome that stays unknown gets no confirmation.

Masters bring their own certificates. One from the deployment's authority would also have opened the store.

## Telemetry

The protocol writes single values, and the API takes whole scans. A timer that posts the last values would keep a frozen master's data fresh for ever. Posting at
the moment when every output is there would stay out of phase with a master that was joined in mid-cycle, and mix two scans. A scan is posted
once it is complete and the master has paused for 0.1 s, and each output is used once.

## Measurements

On four cores of a shared AMD EPYC. The master is lib60870 2.4.1 over loopback with k = 12, and the fleet is scripted.

| Feeders | Points | Interrogation, 15 runs: median, worst | An event for every feeder, from the snapshot to the last event, 3 runs | Snapshot, on the coordinator's thread |
|---|---|---|---|---|
| 460 | 1,495 | 0.9, 3.4 ms | 0.5 to 0.7 ms | 0.10 ms |
| 4,600 | 13,915 | 4.5, 5.2 ms | 2.8 to 4.1 ms | 0.61 ms |

A real link is limited by its window instead: 314 frames are 27 round trips. SQ = 1 would save a third of the frames or more, and was not worth a second encoding.

**lib60870, once, against 460 real relays without TLS.** It decoded every frame. Interrogation, read, test command, a time-tagged shed of 5 MW, an
alarm's acknowledgement, restore all and STOPDT worked, and the audit trail had the three commands. An execution with no selection, clock synchronization and a
counter interrogation were refused. Opening events arrived 0.3 s after their time tags.

**Fuzzing.** libFuzzer with ASan and UBSan ran 358,000 inputs through the station in 5 minutes, and found nothing.

**Tests.** `iec104_test` (with tshark), `Iec104DeploymentTest`, the fuzz target `iec104`, and `Iec104RealTime.ScapyMaster`, which takes 15 s.

## A second engineer's trial

From the manual alone, on real processes with simulated devices, and with IEC 104 as the only source of telemetry.

- **The commissioning example failed.** `apply` waited 30 s for a restarted coordinator to see a leader. None leads before the first telemetry,
  and this revision is what admits the telemetry. Before the first table, a coordinator is now in service without a leader; `apply` takes 8 s for three.
  `Iec104RealTime.Commissioning` reads the example from the manual.
- **A line stayed open for ever.** A scan repeats the stored open lines that its master has not written. Those include lines that only GOOSE shows open,
  so the scan turned them into SCADA's own report, which outlived the reclosing. The store now marks them. Subtracting the devices' present reports
  would not do, because a line can close while every coordinator restarts.
- **A restart lost an alarm's first raising.** An alarm that spreads within 10 s stays one record, whose time moves. The replay now also reads the record's first time.
  The raisings in between are merged on purpose, so that an intermittent condition cannot fill the history.

Four masters then had all 21 openings and closings of the log, with its times, after a trip beside three busy processes, a kill of the leader 0.25 s later,
a pause of 5 s, and a kill of every coordinator. One of them changed coordinator every 0.2 s, and one first connected at the end.

A queue holds over twice the log's capacity, and its overflow is counted. Three more ways to lose an event at a restart were first accepted, and then closed:

| Loss | Fix | Rejected |
|---|---|---|
| The middle of three quick raisings | A record lists its last 16 transitions | One record for each raising: an intermittent condition would fill the history |
| An alarm that was stored over a minute late | Each transition has the time of its write. This also ends the repeats of a minute of alarms | One write time for the record: a clearing would replay a raising from hours before |
| An archived log entry | A trim stops at the oldest master's cursor | Waiting without a limit: a removed master would fill the log, which then refuses openings |
