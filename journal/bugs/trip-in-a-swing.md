# Cut-off relays missed a trip after a load drop

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `events_faults` sweep. Over half of the buses stayed closed.

**Causes.** The signature named the unit, but the relay also required a fall of twice the earlier swing, which a prompt
shed never allows. It then subtracted the whole drop, and did nothing if that left under 60% of the loss.

**Fix.** In a swing, a whole signature that fits closely is enough, once a shed is visible. The relay offsets the drop as the
fleet does. At its deadline it prefers that signature to a fit that the swing has spoiled. Its usual share is 72% of the
loss, from 66%, so that a trip taken for a smaller neighbour's still opens it.

With a random tenth cut off, a harness expects a missed opening in 11 of 46 such runs, from 24, and an inversion in 3, from 1.

**Failed attempt.** Without the visible shed, the return of reclosed load opened relays in 8 of 49 runs.

**A second fix.** A signature that names a unit in a swing now dates the fall, and replaces the fit once a breaker or the phase shows a shed.
A fall that the drop's own swing began yields to a later jump. Buses that stay closed went from 12 to 9% after a drop, and from 6.5 to 3.8% after
a reclosure. Accepting a smaller jump of phase let local switching confirm a reclosure, which one bus had taken for G03.

**What remains.** A trip within 0.3 s of the drop has no baseline, and so no signature.

In the known failure, the trip follows the drop by 0.4 s. One bus's fit names a unit and its shed, but frequency there falls only to 49.955 Hz, so no lasting fall confirms it.
An attempt let a pulse of frequency confirm such a fit. One of that scenario's two relays then opened. Of 40 fresh trips 0.15 to 0.6 s after a drop, with a random tenth
cut off, 13 broke against 14. It was not kept, and its risk in a reclosure was not measured.

**Tests.** Scenario `cut-off-relays-see-trip-after-load-drop`; known failure `cut-off-relays-miss-trip-after-load-drop`.
