# Relays that restart during a shed report too little load

The `protection` sweep found it, with seed 130000167. The 46 cheapest relays restart as a line fault clears, 0.3 s after a
trip, and 92 MW is shed for 80. It is open.

The first guess was that the concentrators had lost openings. They counted every one, but at the loads of a table that was
planned during the shed: 84.5 MW for feeders that carried 92.2, where the previous table had 90.4. `LoadFilter` takes its
first voltage as normal, so a relay that starts at a low voltage does not correct its load for it.

Two fixes are untried: the roster could keep the loads from before the onset, or a relay could report no load until its
frequency and voltage have been steady. Test: the known failure `relays-restart-in-fault`.
