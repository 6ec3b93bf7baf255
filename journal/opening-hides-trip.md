# One opening hid a trip

An independent model tester of the decision saw 50 MW open for 60. Jumps are ignored just after an opening, and the search for a hidden one
needed an earlier disturbance. It no longer does. Harness: 79 of 200 broke, now 0. Test: scenario `feeder-opens-before-trip`.
