# A browser test counted acknowledged alarms, which can be raised again

**Found by** repeating `cluster.test.ts` while the host took about half of the cores' time, and a competing load more. It found no acknowledged alarm.

**Cause.** The test acknowledges "Relays unreachable: 3", clicks again as a double click would, and expected exactly one acknowledged alarm.
An acknowledgement ends when its condition spreads, and a relay that is starved for 1 s is unreachable too. The screenshot of another failed
run, whose output was lost, showed the alarm raised again 29 s after the three relays had failed. The product did what its manual says.

**Fix.** The test expects exactly one acknowledgement in the audit trail, for that alarm. That also catches a second command that was refused.
It still expects the console to show the acknowledgement, so a host that starves relays continuously still fails it.
