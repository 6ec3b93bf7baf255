# A missed step left the cut short

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `protection` and `events_faults` sweeps. Steps inside a fault or a ramp were missed, and the recovery rule had no room.

**Fix.** When the last size is final, a measured deficit that exceeds it by 2.5 standard deviations completes the cut to its lower bound.
After a ramp, that measurement also limits the recovery shed. A postponed part opens whole with the first recovery shed.

**Failed.** A weighted mean of both estimates broke 17 of 243 losses in faults, against 16 without it. The settled frequency is no more
exact than the playback, because both depend on the load's voltage exponent, and the voltage stays up to 7% high after a shed.

**Tests.** Scenarios `missed-step-is-measured-later` and `ramp-needs-recovery-shed`.

After generation had returned, the playback's remainder of about 7 MW was shed. A held loss is now dropped if that measurement shows
under half of it (scenario `returned-generation-leaves-no-remainder`). A ramp can still outlast its incident (known failure `swing-after-ramp`).
