# Slow telemetry, and the pace of a manual shed

## Telemetry

A leader resigned when its telemetry was 5 s old, which a 4 s scan that is 2 s late reaches at every
scan: 30 resignations in 120 s. A fixed 30 s limit would leave a leader that is cut off from a 1 s scan
planning on old outputs six times as long. The limit is now twice the largest age at which any of the
last eight scans was replaced, and at least 5 s. Restore and the alarm cap it at 30 s. Resignation caps it
at 2 minutes, so an unsupported 45 s scan raises an alarm and no elections.

The incident recorder had the same assumption: a unit that was reported after the incident's end became
a second incident. An incident now waits for a scan that follows its last trigger.

## Manual shed

Steps of 1% of load followed every 0.5 s while frequency was under 50.1 Hz. Frequency peaks seconds
after a step, so several steps were always still to show. Longer fixed intervals would slow a shed
during a deficit, when it is urgent. Each step is now sized by the swing equation from the margin that
remains after the present rate of change has acted for 2 s.

`zomara study`, highest true frequency and time to the last opening:

| Shed | dd4a1ec, linear plant, seed 1 | Now, AC plant, seeds 1 to 3 |
|---|---|---|
| 80 MW, `peak` | 50.336 Hz, 14 s | 50.124 Hz, 39 to 42 s |
| 80 MW, `day` | | 50.127 Hz, 43 to 46 s |
| 80 MW, `night` | 50.286 Hz, 36 s | 50.131 Hz, 57 to 62 s |
| 20 MW, `peak` | | 50.085 Hz, 5 s (seed 1) |
| 10 MW, small island | | 50.239 Hz, 33 s (seeds 1 and 3) |

The cost is time, which secondary control sets. On the small island one feeder is up to 3% of the load,
and no step can be smaller. With seed 2 there, the automatic decision of dd4a1ec opened 19 more feeders.
