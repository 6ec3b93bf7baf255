# Exploring the coordinators' switching

**Problem.** Each switching bug so far needed two or three events within a few hundred milliseconds, and was found by chance or by reading.

| Option | Result |
|---|---|
| A model of the protocol, searched breadth-first | Rejected on paper: it says nothing about the code |
| The switching functions in a small world with hashed states | Rejected on paper: it omits the election, the store, the log writer and the relay, and times keep states from merging |
| Two real `Coordinator`s and three real `Relay`s, run again from the start for each schedule | Chosen. A run takes about 4 ms |

A schedule is a restore or a manual shed, and then every sequence of N of 22 events, each at one of five times that cover the phases of two
steps. That is 220 schedules for N = 1, 14,520 for 2 and 745,360 for 3. It is exhaustive within those bounds, not over all timings. The concentrator
only forwards, and the breakers ignore a command while they move. Stuck breakers, field checks and frequency are left to the unit tests.

## What it found

- **A lost time.** With reports lost and a relay's disk lost, the relay's record without a time was committed first. Its acknowledgement
  made the neighbours discard their timed records. Openings had the same fault. An acknowledgement now says whether the entry lacks its time.
- **A fault of the test.** It ended a run while a leader held its lease but had stopped writing. It now waits for a later table.

## Planted faults

Four faults at the code's boundaries are part of the test. These twelve were edited into the source, one at a time.

| Edit | Found by | As |
|---|---|---|
| A tag ignores orders in flight | The default run | `tagged_feeder_closed` |
| A tag excludes nothing | The default run | `tagged_feeder_closed` |
| A relay ignores an order's expiry | The default run | `wrong_log_entry` |
| The log does not merge records | The default run | `not_logged_once` |
| A refusal does not wait for its orders | N = 2 | `refused_restore_closed` |
| An ended program keeps its orders | N = 2 | `aborted_restore_closed` |
| A relay takes an opening's acknowledgement for a closing's | N = 2 | `details_lost` |
| The coordinator does not exclude an external opening | Not with N = 2 | The relay refuses it too |
| A relay ignores an order's operation count | Not with N = 2 | The breaker checks it too |
| A rollback does not stop a restore | Not with N = 2 | Tags are entered again before it could continue |
| An expired order needs no reading | Not with N = 2 | Not traced |
| A shed does not count an unread breaker | Not with N = 2 | Not traced |

## Depth 3

The first run reported two more faults of the test: a crew closed one breaker twice in one sample, and the operator acknowledged a rollback
although a tag had been refused. With those corrected, all 745,360 schedules kept every promise. The twelve edits were not repeated at this depth.

## Named sheds, joined restores and delayed commands

The explorer had none of these, and testers found [a bug in each](later-intent-undone.md). It gained a named shed, a 3 s failure of every link,
a restore with an old time of issue, a restore of another bus, and a command that arrives 2 s late. Its check of a suspended rotating outage had
accepted any `resume` that was answered after the trip, and now needs one that was issued after it. On the code before the fixes it reported:

| Violation | One schedule, with times in ms |
|---|---|
| `later_opening_closed` | `old_restore_arrives` 0, `restore_other_bus` 0, and almost any third event |
| `halted_outage_switched` | `plan_outage` 2600, `abort` 4600, a delayed `resume_outage` or `end_outage` 5600, `unit_trips` 5900 |
| `named_shed_undone` | `plan_outage` 2600, `shed_0_and_1_by_name` 5600 |
| `named_shed_undone`, which no tester had seen | `restore_all` 0, `shed_0_and_1_by_name` 1340, while a close order is in flight |
| `named_shed_stopped_without_alarm` | `shed_0_and_1_by_name` 2600, `links_fail` 2740 |

That run took 50 core-seconds against 26 before, so the default now has fewer times and events for the new starts, and takes about 33.

After the fixes, depth 2 reported two faults of the test: it read the alarms before their next evaluation, and took a restore of a feeder that a named
shed had taken over for one of the plan's. With those corrected, every schedule of depth 2 kept every promise. Depth 3 was not repeated.
