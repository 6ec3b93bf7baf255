# Adding a unit or a substation stopped rounds

An independent model tester of the operator's tools saw every relay decide alone midway through such a rollout. A concentrator dropped the model of a
leader with another revision, and the readings of a peer with more buses. Revisions only append rows, so it now pads or truncates both.
A unit that the leader does not know counts as offline. Test: `OtherGridRevision`.

Coordinators also dropped telemetry from a peer or plant with another number of units, so no SCADA body served them all. They now convert it
while the added unit is offline. Omitting an online unit would falsify inertia and headroom, so that still counts as stale telemetry.
Test: `Telemetry.OfAnotherRevisionIsUsedWhileItsAddedUnitIsOffline`.
