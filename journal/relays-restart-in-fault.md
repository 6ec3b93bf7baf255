# Relays that restart during a shed report too little load

The `protection` sweep found it, with seed 130000167. The 46 cheapest relays restart as a line fault clears, 0.3 s after a
trip, and 92 MW is shed for 80.

The first guess was that the concentrators had lost openings. They counted every one, but at the loads of a table that was
planned during the shed: 84.5 MW for feeders that carried 92.2, where the previous table had 90.4. `LoadFilter` takes its
first voltage as normal, so a relay that starts at a low voltage does not correct its load for it.

The error outlasted the fault, because the normal voltage has a time constant of 60 s: a trip 5 s later shed 107%. So it would not
have been enough for the roster to keep the loads from before the onset.

**Fix.** If its first samples are not steady, a relay assumes 1 pu until voltage and frequency have been steady for 0.6 s, and then
takes their mean. Until then it marks its load as not measured, so tables keep their estimate, and it stays armed.
After 10 s it calibrates in any case, because an oscillation may never end.

**Rejected.** Marking every starting relay's load: on a steady grid, its first samples are better than an old estimate.

Of 12 studies with other seeds, units and times, 4 broke before (up to 126%) and none after (98 to 108%).

**Cost.** On a bus whose normal voltage is over 2% from 1 pu, a restarted relay's load is estimated for 0.6 s longer.

**Tests.** Scenario `relays-restart-in-fault`; `LoadFilterTest.TakesNoVoltageOfAFaultOrAnIncidentAsNormalAfterItsStart`.
