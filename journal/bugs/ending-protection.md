# A manual shed chose feeders whose protection was ending

**Found by** an independent model tester of clients, with no fault.

**Symptom.** Within 35 s after `--unprotect`, a previewed shed opened nothing for 8 s, and then other feeders. Eight
healthy breakers were listed as failed.

**Cause.** The shed read the settings, while relays keep a block until the new order is active.

**Fix.** The shed and its preview also skip what the active order blocks.

**Cost.** Such a feeder cannot be shed by hand for up to 35 s, as before.

**Tests.** `Handlers.ManualShedSkipsAFeederUntilItsProtectionHasEnded`.
