# Relays that failed just before a postponed cut were not replaced

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a model developer, in studies that vary the time of a relay fault.

**Symptom.** If the next 46 ranks were paused or cut off 7.8 to 9.4 s after a held loss, 8 of 64 studies shed only 75 to 86%.

**Cause.** The postponed part of a cut began 0.5 s before its deadline. A relay that has just become silent is awaited for 1 s, to keep the order.

**Fix.** It begins 2.2 s before the deadline. At 1.3 s none of the 64 broke, but 10 of 32 did whose next 46 breakers were stuck and untried.
At 2.2 s, 2 of those 32 remain, at 88 and 90% (known failure `stuck-breakers-before-completion`). 60 held losses with no failed relay held either way.

**Not tried.** A round that the silent relays would miss. It excludes only a few of them at a time, so it is no faster.

**Test.** Scenario `relays-pause-before-completion`.
