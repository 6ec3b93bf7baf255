# Restore closed a feeder on a guessed cause

**Found by** the authors, as a trade, and shown by an independent model tester of the records.

**Symptom.** A feeder's own protection opened it during a shed while its relay was down, and `restore --all` closed it.

**Cause.** An opening within 150 ms of a higher rank's was presumed shed.

**Fix.** The presumption now only makes an order worth sending. That order is marked, and the relay obeys it only if its
own record says that it opened the breaker. Deleting the presumption was rejected: a relay that has lost only its uplink
knows the cause, and its feeder would stay open.

**Cost.** A feeder whose relay crashed between its command and its record must be restored by name. Two tests expected
the guess to permit a closing, and now expect `cause_unknown`.

**Tests.** `Attribution.OrderForAPresumedCauseNeedsTheRelaysOwnRecord`.
