# A command with about 70 names was refused as invalid text

**Found by** independent model testers of limits and of client records.

**Symptom.** `zomara units` and `zomara lines` with 70 names, and the removal of 65 tags by id, were refused as `invalid_request`.

**Cause.** The audit entry's description listed every name, and is limited to 1,000 bytes.

**Fix.** A list of over 700 bytes appears as its count and hash, as a long list of substations already did. The entry's changes and message still
name the units, lines and tags. The hash keeps a reused `request_id` distinguishable.

**Cost.** A command with a list of 700 to 1,000 bytes that is repeated across the upgrade is refused as `request_id_reused`.

**Test.** `CommandDescription.LongListFitsAndStillIdentifiesItsCommand`.
