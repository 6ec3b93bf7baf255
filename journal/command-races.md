# Commands that race each other, a loss or a failover

## Problem

Two of 21,564 `faults` scenarios broke the restore promise. In one, a failover delayed a restore, which
then closed a feeder that had opened after the request. In the other, only a neighbour logged a manual
opening, so it counted as automatic and a restore was refused.

A generator made such cases common: two to seven commands 0 to 10 s apart, with faults of the leaders and
of relays within 1 s of one of them, and sometimes a loss. 12 of its first 240 scenarios broke a promise on
restore or prices, apart from one with an ambiguous expected price (see Limits).

| Failure | Count | Cause |
|---|---|---|
| Refused as `frequency_not_steady` | 6 | Every opening without a committed cause counted as automatic. That includes each manual opening while its record is in transit |
| A closing with no request | 4 | The restore took the feeders that were open when it was executed |
| Refused as `nothing_to_restore` | 1 | The only opening had happened, but had not been reported |
| The older of two prices won | 1 | A failover reordered the changes |

Reading the code gave three that no scenario can express. A delayed restore started after its abort had
been answered. A delayed removal of a tag removed a newer tag. A delayed field check covered an incident
that came after it.

## Time of issue

| Option | Verdict |
|---|---|
| The client sends one command at a time | A manual shed would wait 15 s behind a restore, and two operators would still race. The scenario's client does it for prices only |
| The restore lists the openings that the operator saw | Exact, but a view is up to 2 s old, so "restore all" would omit feeders. It orders nothing else |
| The first coordinator stamps the request | A paused coordinator stamps nothing, and that is the usual cause of the delay |
| **The client sends `issued_s`** | The audit trail already holds every command, so one scan finds a later one that this one would undo |

Commands within 0.1 s apply in order of arrival. Otherwise a restore could be refused on a healthy
cluster because two connections raced.

## Openings of unknown cause

The switching state keeps each ordered opening until its cause is logged. An opening with that key, inside
the order's lifetime, is presumed manual. It still restarts the 30 s if another breaker opened
automatically near the order, because its relay may have tripped first.

The same question arises when relays crash between a trip command and its record. Those feeders stayed
open after "restore all". One is now presumed shed if a higher rank in another substation opened within
150 ms. Feeder protection could have opened it in that same instant, but a healthy relay would then have
logged it as shed too. The presumption is not written to the log, which holds only what relays know.

## Smaller changes

- A restore that arrives while a stopped one has a step in flight now waits for that step. It was refused.
- A repeated request that closed nothing for 14 s was refused while the restore ran on, so a breaker could
  close after the refusal. The restore now ends with that refusal.
- A substation that became unreachable just after a manual order leaves the log incomplete.
- An incident cancels a manual step. Its orders had been repeated during the cut, and the relays that
  refused them counted as failed.
- A coordinator that was cut off during an excursion kept its last 11 samples, and dated an excursion at
  the first sample after the outage. Two of 1,314 `faults` scenarios showed this once the verdict stopped
  excusing refusals near a server fault. A second generator aimed at it did not reproduce it in 40
  scenarios, so its 0 of 240 after the fix is no evidence; a unit test is.

## Result

The first two changes, which were not measured apart, removed all 12 failures. 446 new scenarios then had
one restore failure: a restore that a manual shed ended was accepted although a substation had become
unreachable. After that fix and a stricter verdict, 600 further scenarios broke no promise on restore,
prices, tables, the log or views, under both our verdict and an independent checker. Five of them shed too
little automatically, each with a manual step that opened within 70 ms of the loss. A last 240, at
commit `1ca9a3d`, broke nothing.

## Limits

- An opening is dated by the next sample. One up to 20 ms before a request can count as later, and stays open.
- Of two price changes at one instant, the later in the file wins. The independent checker expects the
  first, so the generator's last 840 scenarios keep price changes 20 ms apart.
