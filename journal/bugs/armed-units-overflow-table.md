# Arming about 480 units stopped every table

**Found by** an independent tester, with 500 small solar units. No relay had a table 40 s after the command, and a trip was left to the fixed stages.

**Cause.** Each slice's header listed every armed unit, at up to two bytes each. The slice then exceeded a datagram, and the channel dropped it.

**Fix.** A list of over 40 units travels as a mask of 80 bytes. The stored table keeps the list, so no stored format changes. Fragments would also have
delivered the slice, but with one row in each and a kilobyte of header, on links where tables take up to half of the rate.

**Cost.** During an upgrade, an earlier concentrator commands no unit if over 40 are armed.

**Test.** `TableSlices.FitADatagramWithEveryUnitArmedAndTheMostOrders`.
