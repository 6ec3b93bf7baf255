# A retired feeder opened and could not be restored

An independent model tester of the records tripped a unit between the servers' update and the relay hosts'. Updated servers have no route to a
retired relay, so it is cut off: it acts on its last table, then on its fixed stage, and nobody hears it.

Disarming and blocking it in the next table failed. That table never reaches it, and its load was then no longer counted: 136% was shed.
`init --from` now refuses to retire a feeder that the previous revision can shed. Its relay is then unsheddable before it loses its route.

**Cost.** Retiring takes two revisions. Test: `Revision.RefusesToRetireAFeederThatCanStillBeShed`.
