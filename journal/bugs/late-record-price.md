# A late record was compensated at a later price

**Found by** earlier testing, which left it as an expected failure.

**Symptom.** An opening that reached the log after its feeder's price had changed was stored with the new price, for good.

**Cause.** The leader took the price from the settings at the time of the commit.

**Fix.** It takes the old value of the first change after the opening from the audit trail, which already records it. If a neighbour's record without a
time comes first, the first record that dates the opening sets the price again.

**Rejected,** on paper. A history of prices in the settings: it would grow without a bound, or repeat the audit trail's retention.

**Follow-up,** found by an independent tester. A restarted relay's record has a cause and no time, so it outranked the neighbour's dated record in
`merge_records`, and kept the later price. The merge now takes the price of the first dated record, whichever has more detail
(`OutageAccounting.InheritedTripIsCompensatedAtThePriceOfItsOpening`).

**Limit.** A change that was archived before the record arrives is not seen.

**Test.** `OutageAccounting.LateRecordIsCompensatedAtThePriceOfItsOpening`.
