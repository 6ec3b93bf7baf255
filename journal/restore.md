# Restore and manual shed

Problem: close breakers only when two interlocks hold, never cause a shed, and stay correct when the
leader, the store or the relays fail in the middle. All figures are from `zomara study`.

## Committed steps

A restore is a record in the store: the openings that it may undo (feeder and operation count) and
one step with an expiry. The leader signs orders only for a committed step. A new leader continues
from the record, and a deposed one has nothing to sign 0.75 s later.

The first version stopped when the 30 s interlock was false. A test with an incident during a 40 s
store outage showed the restore resuming afterward, because by then the interlock held again. It now
stops unless frequency has been steady since the restore started.

## Judging "steady" from measured frequency

A line fault or a switching step corrupts up to three samples by tenths of a hertz, so a plain
comparison would restart the 30 s at each one. An average would smear a spike into a false excursion.
A majority of 11 samples on one side of the band ignores 100 line faults at 49.81 Hz with 3 mHz of
noise, and still catches a 1 Hz swing that passes the limit by 10 mHz (`steady_monitor_test.cpp`).

A restarted coordinator has not watched for 30 s. Relays run the same monitor and report the result,
so a restore is accepted 8 s after every coordinator and concentrator restarts.

A breaker can open just before a restore request, with its report still in transit. The API first held
the request until every readable breaker had been read again. Now the first step waits for that, and
the answer waits for the first step.

A new cluster has measured no frequency at all, so it refused to undo a manual shed in the first 30 s
of a scenario. Counting the time before a first start as steady would have weakened the interlock
itself. The runner instead lets such a cluster run before time 0, as a system in service has.

## Pace

G01 trips at peak; about 70 MW fits under the spinning reserve.

| Version | Restored | Time |
|---|---|---|
| Each step waits for newer telemetry | 43.6 MW, out of order | unfinished after 92 s |
| A 1 s interval; recent steps count against the headroom | 46.1 MW, out of order | unfinished after 88 s |
| Also, relays accept a close order during a merely suspected disturbance | 69.2 MW | 58 s |

Wrong guess: that waiting for telemetry made it slow. The cause was that each step made nearby relays
suspect a loss and refuse the next close order, so healthy feeders were passed over as stuck. Every
promise held in those runs, which is why `tests/restore` also checks amount and order. The second
change stayed anyway: unit outputs are averaged over up to 8 s, so waiting for one newer message
would have overstated the headroom.

Steps must not look like a loss. Runs covered three dispatches and 1 or 3 mHz of noise, half of them
with 46 dead relays, a lossy network and a leader failure. With an early estimator, 1 of 36 opened one
feeder falsely. With a later one none of 120 did, those 36 included; they averaged 1.7 MW/s, passed
over no healthy feeder, and kept frequency above 49.96 Hz.

## Stuck breakers

| Policy | Failure in the fault sweep |
|---|---|
| Two attempts of 1.5 s, then skip for good | Relays that returned a few seconds later were never retried |
| Also retry for 20 s when nothing else is left | 13 to 19 stuck breakers used up the 15 s in which a restore must start |
| One attempt of 0.75 s if the relay reports the breaker stuck, otherwise four; after 10 s, try the cheapest end | A price change put stuck breakers at both ends of the order |
| Instead, after 4 s, try the rank farthest from every failure until one closes | None of the saved scenarios, unless no open feeder can operate |

Ordering more breakers after each failure would be faster, but if they all obeyed, the step would
exceed 5 MW.

## What "accepted" means

19,353 `faults` scenarios had 149 restore failures. In 141 a restore was accepted while every open
feeder's relay or breaker was faulty. The guess that these were repeats after a restore had closed all
that it could was wrong: only 7 were. Typically a loss of 40 to 80 MW opens fewer than 46 feeders, and
those relays then fail, which is inside the fault budget.

| Option | Why not, or result |
|---|---|
| Accept, and wait for the relays (before) | Tells the operator that load is returning when none is |
| Refuse at once if no open feeder's relay is heard (not built) | Wrong if one returns within 15 s. It cannot see a stuck breaker, or a fault just after the request |
| Refuse with `no_headroom` (not built) | The one refusal that the promise names, and false |
| **Commit the restore, and answer at its first closing; refuse if it ends without one** | "Accepted" implies "started", by construction. The median answer takes 0.6 s, from about 0.1 s |

The unanswered request is in the store, so a new leader answers it. The other 8 failures, and what the
first version of this design got wrong:

- The leader paused just after accepting. Its successor had restarted since a substation was last
  heard, so to it the log was incomplete. The confirmation is now committed.
- A second "restore all" was refused as a different restore, because a manual shed had opened a feeder
  since the first. It now joins the first and adds that opening.
- Relays that had just failed, or that report but receive nothing, took four attempts for each step.
  Failed steps also counted against the headroom. Load now counts when a closing is seen.
- A relay that is cut off only outbound still obeys, and its neighbours confirm the closing. Such
  relays now get orders when no other is left.
- A repeated request was accepted for a closing 0.1 s before it, which a new leader saw 2 s late. It now
  needs a step that started after it. It also gets its own 14 s.

Of the same 149 scenarios, 24 now end with a restore that starts, and 125 with a refusal. Neither checker
fails any, but **that overstates the result**: both excuse any refusal near a server fault (119) or after
an accepted restore (6). In our verdict that excuse does not cover `feeders_unavailable` if any open
feeder was healthy throughout, and the 15 s count from the request, not from the later answer.

| The 125 refusals | Count |
|---|---|
| No open feeder could be operated at any instant of the 15 s | 112 |
| One could for under 2 s | 11 |
| Some relays were cut off only outbound, but the cause of their openings was unknown | 1 |
| The same with a known cause; 23 stuck breakers and a leader change came first | 1 |

**No system can start the 112.** Only a feeder's own relay can command its breaker, and a breaker may
close only after a restore request, which reaches relays only over the wide-area network. A crashed
or paused relay commands nothing, one that receives nothing cannot learn of the request, and a stuck
breaker ignores commands. If one of these holds for every open feeder for 15 s, nothing closes. Accepting
then breaks "starts within 15 s", and refusing breaks "is accepted". Only the refusal is true. Without a
server fault, the sweep still reports it as `no_operable_breaker`.

## A trip during a restore

60 runs tripped a second unit 0 to 10 s into a restore, with no faults. At first more than 25 broke
the order, and one over-shed: relays still held the onset and table of the suspicion that a restore
step had raised. After the relays' handling of that changed, none broke the order. One still
over-shed (42.3 MW for 27.4 MW).

In 30 of them a view fails the check. A breaker recloses and trips again within 2 s, and a view about
0.1 s old shows it closed. That was its position within the allowed 2 s, but the check compares only the
two ends of that window. Showing closings late would hide most of these cases and make the view less
current, so it was not done.

Latency alone cannot remove those failures: an opening must be sampled and synced before any view shows
it. A trip command, however, precedes its opening by 50 ms or more. The relay of a reclosed breaker now
announces the command. While breakers are opening and one that closed in the last 2 s is still shown
closed, a view waits up to 0.35 s. A log record also counts as a reading, up to 0.1 s before the next
summary. In 40 new runs, 16 of them with a lossy network and a dead concentrator, views failed in 15
before and in none after; the two changes were not measured apart. A relay that is cut off within 2 s of
reclosing announces nothing, so its view can still fail that check, although it is under 2 s old
([views.md](views.md)).

One of the 40 broke the order: a trip came 0.27 s after the table that first armed a reclosed feeder,
and other relays acted on that table while its own relay did not. Such a feeder is now silent for one table.

## Relays cut off during a restore

A cut-off relay keeps the threshold of its last table, which omits all load restored since. At the next loss
it therefore opens too early: 6 of 36 scenarios with 46 relays cut off 1 to 3 s into a restore, and a loss 10
to 20 s later, broke the order. The relay cannot learn of the closings, so the restore now waits until such
tables have expired, and none of the 36 breaks. The cost is up to 30 s more without supply whenever a relay
fails for long during a restore, or just before it, because a crashed relay looks the same. The step that
answers a request cannot wait, and a failure takes 1 s to notice, so a threshold can still be a step or two low.

## Manual shed

Dispatch does not follow an opening, so a shed raises frequency until governors and secondary control
act. 50 MW, and the peak frequency:

| Step, interval, wait above | Night | Peak |
|---|---|---|
| 2% of load, 0.5 s, 50.2 Hz | 7.6 s, 50.43 Hz | 6.1 s, 50.47 Hz |
| **1%, 0.5 s, 50.1 Hz** | 14.9 s, 50.26 Hz | 7.2 s, 50.25 Hz |
| 2%, 1.5 s, 50.1 Hz | 16.9 s, 50.21 Hz | 12.5 s, 50.21 Hz |
| 1%, 0.5 s, 50.05 Hz | 26.7 s, 50.20 Hz | 12.6 s, 50.20 Hz |

The second row removes most of the overshoot and stays quick at peak, when a shed is most likely to
be urgent. With the first row, in one run relays took the fall from 50.43 Hz for a loss and shed at
50.31 Hz.

## The tests can fail

Each of nine guards was removed in turn, and one to three tests of `switching_test` failed each time:
the 30 s hold, its restart at an automatic opening, the committed-opening check, the
read-since-incident check, telemetry age, headroom, the allowance for recent steps, tags, and
external openings.
