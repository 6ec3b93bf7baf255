# A reclosed feeder was armed, and ignored rounds

**Found by** an independent model tester of the shed, on real processes: a crew reclosed shed feeders, and higher ranks opened for the next trip.

**Cause.** A relay followed no round for 4 s after any command, so that a stuck breaker could be replaced. A table arms a reclosed feeder after about 1 s.

**Fix.** A breaker that has opened may trip again once it has been closed for 0.5 s. Of 20 studies, 12 broke before and none after.

**Test.** Scenario `trip-after-local-reclosing`.
