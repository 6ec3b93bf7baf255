# IEC 61850 GOOSE

A utility's bay devices speak GOOSE, and the gateway spoke only Modbus. Debian has no library for it, so the codec is our own:
one pass over the bytes, with a limit on depth and on every field. Code: `src/devices/{goose,scl}`.

## Where the SCD file is read

| Option | For | Against |
|---|---|---|
| Each gateway parses the SCD file | One format | Every host holds the whole file, a gateway links an XML parser, and an error shows only at its start |
| **`zomara init` resolves the points into `goose.json`** | Errors name the row before anything runs. An edit to another device restarts no gateway | A second format, which is 15 lines with nlohmann-json |

Only the data sets that hold a mapped object are expanded, so an error in an unrelated device stops nothing. Times of the whole `zomara init`,
three runs each, with one subscription for each IED:

| IEDs | SCD file | Time | Peak memory |
|---|---|---|---|
| None | | 0.06 to 0.11 s | 21 MiB |
| 48 | 10.5 MB | 0.14 to 0.16 s | 90 MiB |
| 480 | 104.5 MB | 0.81 to 1.01 s | 721 MiB |

The exported ICD file and the example's SCD file pass `xmllint` with the SCL 2007B4 schema. The schema is not in this repository, so CI does not repeat that.

## Failover

GOOSE has no poll. A gateway that subscribed on becoming active would know no breaker until each device's next frame, up to a second, and
its relays would be blocked for that long. So the standby subscribes too. `stNum` and the end of each trip pulse are in shared memory.

- **A close is not inherited.** The successor may be the first to send it, later than its interlocks allow. A shortened close can fail, and is never doubled.
- **`timeAllowedToLive` is at least 500 ms,** not twice the interval. With 8 ms, a subscriber that resets expired inputs would see two edges whenever the gateway
  stalled in a pulse. The publisher also ends each pulse by its own clock, so a gateway that wakes sends no old one.
- **The first version took 40 ms from the kill of a stalled gateway to the takeover.** The standby waited up to 36 ms for that process to exit, and the kernel
  takes longer than that to close four raw sockets. It now waits 4 ms on a host with GOOSE, and retries a UDP port that is still bound. Five takeovers took 8 or 9 ms.

## Which frame is newer

`stNum` alone would drop a restarted device until its old number came back. `t` alone fails at a step of the device's clock. A frame is accepted if it
continues the numbers, or has a later `t`. A device that restarts with an unset clock has neither, so two consecutive frames after an expiry are
accepted too. Each network keeps its own position, which tells a slower network from a replay.

A review found three orders of frames that these rules got wrong. Each turned a closed breaker into an open one, or the reverse.

| Frames | Why they were accepted | Now |
|---|---|---|
| A recording, after its device has failed | Two consecutive frames looked like a restart | The last 1,024 states are kept, by `stNum`, `t` and highest `sqNum` |
| A frame from before a restart | It had the next `stNum`, or a later `t` than an unset clock | The same |
| The slower network's frame, after a backward step of the clock | It had the later `t` | A frame that continues its own network, with a lower `stNum`, is never newer |

Rejecting every earlier `t` needs no history, but one frame dated in the future would then lock a device out. A state is not kept if its `t` is flagged or over a year
old, because a device with no clock can repeat both numbers at each start.

A recording of states that the gateway never saw also passed for a restart. A real restart follows the last accepted frame, so a valid `t` from before that frame's
arrival is now refused. The gateway's clock is the reference, so a frame dated in the future locks nothing out. A device whose clock goes back at a restart, with no flag, sends the same
frames as a recording. It is refused too: an unknown breaker raises an alarm and is never closed, whereas a recording could show a closed or worked-on breaker as shed.

A failed device is still believed until `timeAllowedToLive`. Its silence is that of a healthy device between two frames. Making a close wait for the next frame would
only work with a short `MaxTime`, where the exposure is short anyway, and a close to a failed device operates nothing.

A flagged frame from the publisher's own address ends its values at once, because a device in test mode goes on changing state. One from
another address changes nothing, so a test set disarms no feeder.

A socket that is bound to GOOSE's EtherType is not told the VLAN, so the socket takes every type and filters in the kernel, also by APPID.
Arrival times are the kernel's, because frames wait in the socket while a gateway is paused.

## From a contact frame to a trip frame

`measure_goose_latency.py` on 4 cores: the small island, 48 relays, meters, `measured_decision`, and the four units in turn. The contact frame leaves about
1 ms after the current stops, which is sooner than a real contact and its debouncing. The PMU delay runs from the end of its two-cycle window.

| PMUs | Trips | Trip outputs | p50 | p99 | Maximum |
|---|---|---|---|---|---|
| 50 frames a second, 4 ms | 40 | 470 | 28.5 ms | 41.3 ms | 42.0 ms |
| The same, on a later commit | 36 | 423 | 29.3 ms | 45.3 ms | 45.7 ms |
| 50 frames a second, 25 ms | 8 | 94 | 55.2 ms | 63.6 ms | 63.6 ms |

The target of 40 ms at p99 is missed by 1 to 5 ms with the fast PMUs. A run's p99 is its slowest trip, so it is a rough estimate. GOOSE is not the limit. A contact is one signal,
and the second is the flow at the unit's bus. By estimate, the trip frame therefore waits for the next sample (0 to 20 ms), for enough of the fall to pass the PMU's filter (about
10 ms), for the PMU, and for meter, concentrator, relay and gateway (about 5 ms). The latency moves one for one with the PMU's delay. Only a faster
second signal can lower it, such as the unit's own current from sampled values.

A GOOSE position arrives before the PMU frame of the same instant. Giving each sample the newest position would date a trip up to five samples
early, so a sample takes the position of its own time.

## Against libiec61850

Tried once, with its library built outside this repository, on a veth pair. Its example server's model and CID file stood for Harbour1's device, and its
subscriber read our exported data set. The CID file imported unchanged. `zomara shed` and `zomara restore` each gave one 250 ms pulse, the
position came back, and the log had one opening. Neither side rejected a frame. It published on one network only, and the alarm said so.

libFuzzer with ASan and UBSan ran 3 minutes on each target, 0.35 million frame series and 1.9 million SCD files, and found nothing.

## Bugs that the new tests found elsewhere

- **A shed feeder could not be restored after its gateway lost its disk,** in 5 of 6 runs. Until its first frame such a gateway shows count 0, and the relay took the following
  count for a crew's opening. With Modbus the first poll precedes the first sample, unless the device is unreachable. The first guess was the default close supervision,
  which the suite had just begun to cover.
- **A false contact shed its whole unit,** 19.6 MW with no loss. The balance confirmed a trip on the assumption that the meter's MW had fallen. The simulator's false trip
  also zeroes the MW, so no scenario showed it. `check_failed_contact` now does.
- **A device fault was taken for a dead bus.** The suite resets the plant 1 s after a trip. For 10 s that unit counted as tripped while its meter read 20 MW, and when the meter and the
  bus's relays lost their inputs together, the concentrators split the bus off as an island. The next trip was shed 0.5 s late, by 135 to 310%.
  Without the reset, or with the fault 10 s later, it was exact. The split detector was corrected, and the test keeps that sequence.

## Bugs that the review found

- **SCD files:** a namespace prefix, a spare control block with no address, and a subscribed block's `MaxTime` of 65535 each stopped the import. Of two different addresses, the first was taken silently.
- **An interface that returned with its old index** never carried a frame again. The socket's own binding is now compared, not a stored index.
- **A unit's status kept one earlier value.** Two changes within the PMU's delay therefore dated the first one early.
- **A block with both feeders and units,** as in the commissioning example, counted each rejected frame twice. A rejection that disarmed a feeder was logged twice a second.
- **GOOSE warnings hid a PMU's fault.** They now sort after it. An alarm of their own would be clearer, but adds a point to every SCADA system's list.

Hosts with both Modbus and GOOSE breakers needed no change: 20.4 MW for a loss of 20.0 MW in both runs, with a gateway failover on each host.

## C37.118 transports

A stream with TCP commands and UDP data, or with a group, has a second socket. One that is bound to a group's address would miss the PMU's unicast answers. The group is joined on the
interface that routes to the PMU, so there is no setting for it.
