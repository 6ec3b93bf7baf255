# The voltage rule blacked out the grid after a plain trip

**Found by** an independent tester, from `relief_second` seed 776010011. At `night`, with 102 MW of unmetered generation running, G03 tripped with 110 MW. The right shed was
followed by 76 MW more, frequency passed 52 Hz, and every unit tripped.

**Cause.** `size_voltage_mw` shed the dip's share of all load with no limit. The dip was a first swing that would have turned by itself.

**Fix.** The rule waits while the machines' speeds converge, and sheds at most a surplus that raises frequency at 0.6 Hz/s. [The design entry](../shed-bound.md#the-voltage-rule) has the options.

**Cost.** Of 37 affected seeds, 11 in place of 5 survive if the source keeps running. If it is lost 2 s later, 21 in place of 23 do, because that loss used to absorb the surplus.

**Tests.** Scenarios `swing-beside-running-source` and `swing-before-second-loss`. The known failures `*-beside-weak-source-slips-poles` remain.
