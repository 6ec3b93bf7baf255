# A breaker closed after its tag was confirmed

**Found by** an independent model tester of operator histories, and one of the device connectors.

**Symptom.** A tag was accepted 2 to 22 ms before the breaker closed, and 4 s before it with a stalled Modbus device.

**Cause.** `resolve_step` cleared the step at its expiry, and only the step blocked a tag.

**Fix.** The switching state keeps each ordered closing until a reading or a field check from after its expiry and
travel time. Keeping the step itself that long was rejected on paper: each stuck breaker would have taken 0.4 s more of
the 14 s in which a restore must start.

**Cost.** A tag waits 0.3 s longer, and needs a field check if the substation was lost during the order. The stored
state has one more field, in the same format.

**Tests.** `UnreadOrder.RefusesATagWhileTheBreakerMayTravel`, `UnreadOrder.RefusesATagUntilAReadingOrAFieldCheck`.
