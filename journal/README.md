# Journal

Each entry records a design decision: the problem, every option with its numbers, and what failed. Its figures are of its own time; the
[manual](../README.md#documentation) has today's. Notes on single bugs are in [bugs/](bugs/README.md).

## The concentrators' decision

- [The concentrators' measured decision](measured-decision.md)
- [One bound on every round](shed-bound.md)
- [Finding trips with no unit meters](unmetered-decision.md)
- [Sizing a loss by event playback](event-playback.md)
- [Classifying faults and steps](fault-and-step-classification.md)
- [Events that imitate a loss](imitated-losses.md)
- [Wrong answers of the connected decision](decision-errors.md)
- [Unit meters](unit-meters.md)
- [Removing the old shed decision](old-decision-removal.md)
- [What each part gains in relief time](relief-time.md)
- [A loss just after every server restarts](restart-cache.md)
- [Relays that restart during a shed report too little load](relays-restart-in-fault.md)
- [Batteries before customers](batteries.md)
- [Limits that no change can remove](inherent-limits.md)

## The relays' decision

- [A relay's own decision, from a bank of simulated events](local-decision.md)
- [What a cut-off relay believes: rounds, sags and a fair null](local-estimator.md)
- [A relay's own power balance](local-power-balance.md)
- [Relays with no network that open with no loss](openings-with-no-loss.md)
- [What one bus still cannot tell](limits-of-one-bus.md)
- [Backup trip](backup-trip.md)
- [Fixed stages](fixed-stages.md)

## Islands

- [Finding and sizing a split, by the mechanisms of its failures](sizing-and-finding-splits.md)
- [Small islands, and splits that no concentrator saw](small-islands.md)
- [A round for each island](rounds-for-each-island.md)
- [Lowering generation in an island with a surplus](generation-cut.md)
- [Restore for each island, and black start](restore-for-each-island.md)

## Models, inertia and coverage

- [Measuring inertia from one trip](inertia-estimate.md)
- [Inertia on the AC grid](inertia-on-the-ac-grid.md)
- [Inertia from frequency and voltage alone](inertia-without-feeder-mw.md)
- [Ranges from recorded trips](learned-ranges.md)
- [A marked radial line emptied every model](radial-line-models.md)
- [Why real trips had a longer tail than virtual ones](first-model.md)
- [Simulating 16 grids in one vector](simulation-lanes.md)
- [Coverage by simulation](simulated-coverage.md)
- [An uncovered unit raised no alarm](uncovered-without-alarm.md)

## Links and messages

- [Fitting a substation into a 256 kbit/s link](substation-links.md)
- [The tail of relief over real links](relief-tail.md)
- [When a frame is released](frame-release.md)
- [Confirming a trip sooner](trip-confirmation.md)
- [Relief beside silent relays](reserved-load.md)
- [Five studies that became worse with faster relief](margins-after-faster-relief.md)
- [Routing reports and tables through concentrators](report-routing.md)
- [A concentrator's work, and flat against tree aggregation](aggregation.md)
- [Bundling datagrams at each relay host](gateway.md)
- [Authenticating datagrams](envelope.md)
- [Delivering a sample to hundreds of processes](process-bus.md)
- [No single process silences a host](single-processes.md)
- [Table resends amplified an overload](table-resend-rate.md)

## Tables, the log and the store

- [Orders, silent feeders and unit outputs in a table](table-planning.md)
- [Three ways in which a table was older than it seemed](table-age.md)
- [One head key for leadership and replication](coordinator-leadership.md)
- [Table age, commit time and view age across a failover](failover.md)
- [Who logs an opening, and when](event-log.md)
- [Closings are logged](logged-closings.md)
- [The log and the store on a saturated host](log-latency.md)
- [Incident records that survive an outage and admit their gaps](incident-records.md)
- [Bounded records, and a store that was replaced](record-capacity.md)
- [Store membership after a restart](store-membership.md)

## Switching

- [Restore and manual shed](restore.md)
- [Switching as three state machines](switching-state-machines.md)
- [Commands that race each other, a loss or a failover](command-races.md)
- [Rotating outages](rotating-outages.md)
- [Stacked tags, and field checks that can be corrected](tags-and-field-checks.md)
- [A manual shed waited 30 s at 60.09 Hz](manual-shed-waits-for-frequency.md)
- [Slow telemetry, and the pace of a manual shed](slow-telemetry-and-manual-shed.md)

## Operators and administration

- [The operator API](operator-api.md)
- [The web console](console.md)
- [Console refresh](console-refresh.md)
- [Two properties of views that were not changed](views.md)
- [Alarms and last known figures](alarms.md)
- [The webhook](webhook.md)
- [Outage accounting](outage-accounting.md)
- [Change control](change-control.md)
- [Sign-in with OpenID Connect](sign-in.md)
- [Online changes and personal accounts](online-changes.md)
- [Code that only let release 0.2.0's programs run](release-0-2-0-programs.md)

## Devices, protocols and files

- [Real devices](devices.md)
- [The breaker tracker as state machines, and its exploration](breaker-state-machines.md)
- [Telling a local opening from a simultaneous trip](close-supervision.md)
- [When a spontaneous PMU's configuration is still valid](spontaneous-configuration.md)
- [Hosts that start with the same wrong UTC](clock-confirmation.md)
- [IEC 61850 GOOSE](goose.md)
- [IEC 60870-5-104](iec-104.md)
- [Importing PSS/E cases](psse-import.md)
- [Reading records and cases from other tools](foreign-files.md)

## Cost and scale

- [The steady cost of a relay](relay-cost.md)
- [The cost of a substation's host](substation-host.md)
- [A relay host in the half second after a trip](host-saturation.md)
- [A shared run queue for unprivileged relays](wake-queue.md)
- [The whole cluster on two cores](two-core-cluster.md)
- [A concentrator's cost at 2,000 substations](concentrator-cost.md)
- [A concentrator's cost during an incident](incident-cost.md)
- [Relief time at 10,000 relays](large-fleet.md)
- [Models and the estimator on a grid of 2,000 substations](large-grids.md)
- [Where the time goes at 2,000 substations](full-size.md)
- [Build and CI time](build-time.md)

## The simulator

- [The simulated plant](plant-model.md)
- [Integrating the AC equations](ac-plant.md)
- [Short circuits and islands in the plant](physical-faults.md)
- [Closing the loop on another simulator](external-simulator.md)
- [Running the fleet in virtual time](virtual-time.md)
- [A seed gives the same study on every processor and protocol](repeatable-studies.md)
- [Running scenarios with real processes](scenario-runner.md)
- [What a sweep draws and what it counts](scenario-generation.md)
- [Sweeping short circuits, splits and whole substations](physical-fault-profiles.md)
- [The verdict](verdict.md)

## Baselines and checks

- [The AC baseline](ac-baseline.md)
- [Tuning the RoCoF baseline](local-rocof.md)
- [Naive designs](naive-designs.md)
- [Measurements on seeds that were not tuned on](held-out-measurements.md)
- [An independent check of the promises](independent-check.md)
- [Guard removal](guard-removal.md)
- [The release's defects, checked on running clusters](defect-checklist.md)
- [Trial on a clean machine](clean-machine-trial.md)
- [A fault campaign on separate machines](fault-campaign.md)
- [Fault check on several machines](fault-check-several-machines.md)
- [A random history of the store's faults and recoveries](store-random-history.md)

## Superseded

The code that these entries describe has been replaced. They are kept for their experiments.

| Entry | Superseded by |
|---|---|
| [Completing a cut with no network](local-rounds.md) | [A relay's own decision, from a bank of simulated events](local-decision.md) |
| [Cut-off relays and the first 60%](cut-off-relays.md) | [A relay's own decision, from a bank of simulated events](local-decision.md) |
| [Deciding with no concentrator](standalone-decision.md) | [A relay's own decision, from a bank of simulated events](local-decision.md) |
| [Deficit estimator: a bank of Kalman filters](deficit-estimator.md) | [A relay's own decision, from a bank of simulated events](local-decision.md) |
| [Deficit estimator: calibration and noisy voltage](estimator-calibration.md) | [A relay's own decision, from a bank of simulated events](local-decision.md) |
| [Deficit estimator: the causes of rare failures](estimator-rare-failures.md) | [A relay's own decision, from a bank of simulated events](local-decision.md) |
| [Signatures in real time and at 50,000 relays](signatures-at-scale.md) | [A relay's own decision, from a bank of simulated events](local-decision.md) |
| [The estimator on traces that we did not simulate](estimator-on-other-grids.md) | [A relay's own decision, from a bank of simulated events](local-decision.md) |
| [A ramp outlasts its incident (open)](swing-after-ramp.md) | [The concentrators' measured decision](measured-decision.md) |
| [Cut-off relays were replaced, and then opened](emergency-replaces-cut-off-relays.md) | [The concentrators' measured decision](measured-decision.md) |
| [Estimating the deficit on an AC grid](deficit-estimation.md) | [The concentrators' measured decision](measured-decision.md) |
| [Large losses with no unit (open)](large-loss-with-no-unit.md) | [The concentrators' measured decision](measured-decision.md) |
| [Leases in the fleet protocol](fleet-protocol.md) | [The concentrators' measured decision](measured-decision.md) |
| [Load was counted by presence, not by who heard it](substation-gaps.md) | [The concentrators' measured decision](measured-decision.md) |
| [Rare failures: their causes, their fixes and what remains](remaining-failures.md) | [The concentrators' measured decision](measured-decision.md) |
| [Shed policy](shed-policy.md) | [The concentrators' measured decision](measured-decision.md) |
| [Sizing the first cut from the largest voltage step](fleet-step.md) | [The concentrators' measured decision](measured-decision.md) |
| [The measured bound on every opening](measured-bound.md) | [The concentrators' measured decision](measured-decision.md) |
| [What a relay may take from summaries after a split](rules-after-a-split.md) | [A round for each island](rounds-for-each-island.md), except for the refusal of rounds |
