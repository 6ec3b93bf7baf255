# A rotating outage voided the field check that it needed

**Found by** an independent model tester of the control room.

**Symptom.** With one substation unreachable and field-checked, the first opening of the next slot made the log incomplete. 18 feeders stayed off,
and the plan stopped with 26.6 MW open.

**Cause.** An opening of any cause counted as an incident.

**Fix.** Only an automatic opening, a unit's trip or an excursion voids a field check. A relay's last reading must still follow every opening, because
the acceptance contract counts each opening for that. Dropping both would have let a rotating outage continue with no field check.

**Cost.** None measured.

**Test.** `Commands.OpeningByAnOperatorOrACrewDoesNotVoidAFieldCheck`.
