# On fixed stages, voltage collapsed before frequency reached a stage

**Found by** the `fallback` sweep. On the plant alone, 14 of 1,772 losses from 95 MW left 48.0 to 51.5 Hz, and 9 collapsed the grid.

**Cause.** After G03's trip at night, voltage fell to 0.5 pu. That relieved so much load that frequency stayed above 49.4 Hz for 2 s,
while machines slipped. When the exciters recovered, 1.2 pu added load, and too many stages opened.

**Fix.** A relay with no fresh table also opens if its voltage stays 12% under its mean while frequency is below the steady band.
The delay grows with the stage's depth, from 0.1 s, and only the upper stages take part. A line fault alone leaves frequency in the
band, and a bus that loses its supply is blocked sooner. The same runs then failed 3 times, with 2 collapses.

**Failed attempts.** The first version took a line fault for a collapse: a tester's fault of 0.45 s, 3 s after a trip of 22 MW,
opened 52 MW. A dip that deepens by 4% in one sample is now ignored, and 11 of the 14 still hold.
More restraint in an overvoltage (0.4 Hz, at 6 Hz for each pu) failed 17 times, mostly under 48.0 Hz.
Dips of 10 and 15% left 2 and 4 of the 14.

**Cost.** A relay whose table has expired can add to a connected fleet's shed, if a dip that deep outlasts its delay.

**What remains.** `stuck-relays-crash` loses 60% of the generation with fresh tables, and passes 48.8 Hz before any stage may open.

**Tests.** Scenario `fallback-voltage-collapse`; `FixedStageElement.DetectsOnlyAGradualLastingVoltageDipBelowTheSteadyBand`.
