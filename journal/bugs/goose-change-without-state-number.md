# A time stamp disarmed a whole GOOSE device

**Found by** an independent tester of the formats, on real processes.

**Symptom.** A device updated one `Pos.t` and kept `stNum`, as libiec61850 does for an attribute with no trigger option. All 12
feeders of the control block were disarmed until its next `stNum`.

**Cause.** Any change of `allData` with the same `stNum` invalidated the block, and so did each retransmission.

**Fix.** Only the attributes that changed are unusable. An input whose value or quality changed in that
way still raises `breaker_device_fault`.

**Rejected.** Accepting the change: a state that has no number cannot be ordered between two networks.

**Test.** `SubscriberTest.ChangeWithoutANewStateNumberAffectsNoOtherAttribute`.

**Regression.** An independent tester found that one retransmission with another `q` left a breaker unusable until the next `stNum`,
which can be days away. An attribute is now unusable only while it differs from the value that its `stNum` announced
(`SubscriberTest.ValueIsValidAgainOnceItEqualsTheAnnouncedValue`).
