# A second loss during a short outage is under-shed

**Found by** an independent model tester of the shed, in virtual time.

**Symptom.** With the network or the process bus down for 0.1 to 1.2 s, promise 1 broke in 4 of 200 single losses, and in 59 of
160 pairs of losses. Most were under-shed, down to 56%. None collapsed.

**State.** Open. The cause is not traced, and no fix has been tried. A loss inside the outage is recovered from telemetry
by `DeficitTracker::add_trip_in_gap`, which is the first place to look.

**Test.** Known failure `second-trip-in-short-network-outage`.
