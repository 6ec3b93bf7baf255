# A feeder that ceased to export stayed closed behind higher ranks

**Found by** an independent model tester of the shed, in 3 of 6 runs on real processes.

**Cause.** One table disarmed the feeder and the next armed it. Relays receive a table up to 0.2 s apart, so a higher rank could open on the new
table while the feeder's relay still had the old one. Only a reclosed feeder had a silent table between the two.

**Fix.** Every feeder that was heard and disarmed has that silent table, also after its device was unreachable.

**Cost.** Its order is promised one table later. It opens meanwhile.

**Test.** `LetAFormerExporterActBeforeTheyArmIt`.
