# Adding a unit or a substation stopped rounds

An independent model tester of the operator's tools saw every relay decide alone midway through such a rollout. A concentrator dropped the model of a
leader with another revision, and the readings of a peer with more buses. Revisions only append rows, so it now pads or truncates both.
A unit that the leader does not know counts as offline. Test: `OtherGridRevision`.
