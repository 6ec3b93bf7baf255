# One missing frame doubled a shed

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester: 222 MW for 110, and 51.75 Hz, on real processes.

**Causes.** After any gap the playback restarted its machines with no inertial power, so the trip shrank to 28 MW and a second step appeared.
Telemetry then named that step. Openings beyond the earlier sizes were assumed to be for an unexplained deficit, so the trip was shed again.

**Fix.** The playback interpolates gaps of up to 0.5 s, and the balance widens its error after one. Earlier openings are set aside only as far
as the course of frequency shows such a deficit. A reported trip no longer matches a negative step by its magnitude.
In a harness with ideal relays, 150 random gaps after a loss broke 11 promises before and 6 after. Test: scenario `missing-frame-in-shed`.
