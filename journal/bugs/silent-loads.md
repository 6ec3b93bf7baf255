# The fleet counted cut-off feeders at an old load

**Found by** the `corner_cases` sweep, and an independent tester of the shed. The load of the 46 cheapest relays moved by 30% while
they were cut off, and a trip shed 78 to 137%.

**Cause.** An unheard feeder followed the reporting feeders of its tariff. The 46 cheapest include a whole tariff, so nothing
was left to follow. Rounds also filled the whole 109% limit with these loads, as if they were exact.

**Fix.**
- Generation, less the measured loads, shows the sum of the unheard ones. `balance_loads` adds a change of that sum to the silent
  rows, once it exceeds the noise of telemetry and line losses, about 4 MW. Concentrators report the relief by voltage, which
  is as large. Its state is in the committed tables, so it survives a change of leader.
- A round counts a load up to 8% higher against its limit if the relay has not reported it for seconds, also after it has opened.

Of 64 studies with ramps of six kinds and load steps, 29 broke before, 13 with the first change and 11 with both. These seeds guided the
work. In 10 of the 11, the cut-off relays themselves opened too much or stayed closed.

**Failed attempt.** A load or source without a meter also changes generation. The first form ignored telemetry only while frequency was
70 mHz off. Two steps of 5 MW then passed as feeder load (112% shed), and so did the governors' swing after a step of 15 MW, with the wrong sign.
Now a change of 30 mHz within 2 s suspends the comparison for 8 s, and it restarts from a new baseline.

**Regression.** An independent tester lowered the load of 23 crashed relays while 23 others were cut off. The fall was spread over both, and 111%
was shed. Against its limit, a round now counts such a load as at least the measured one, also once a new table has disarmed it: scenario `load-falls-on-crashed-relays`.

**Rejected.** Sending each relay's sampled load to the coordinators. It needs more datagrams, which also changed the random latencies of
every study, and with them the verdict of four marginal ones. Completing the cut from the measured balance: its error is 5%, and it cannot undo an over-shed.

A later attempt bounded further rounds by that balance, plus 10%. It cured `load-jumps-on-cut-off-relays`, but none of the other broken studies among 28 with such a
jump, most of which over-shed in the first round. It was not kept.

**Cost.** With relays that have been silent for seconds, the first round is smaller by up to 8% of their load. A stored table takes 30 more bytes.

**What remains.** Unheard load that changes by over 10% a second, or while frequency is disturbed, is not followed. A slow change of an
unmetered source that dispatch follows is taken for the unheard feeders', up to half of their load.

**Tests.** Scenarios `load-rises-on-cut-off-relays` and `load-falls-on-cut-off-relays`; `SilentLoads`;
`FleetLoadTest.AllowsForTheErrorOfUnreportedLoadsBeforeAndAfterTheyOpen`. Known failure `load-jumps-on-cut-off-relays`.
