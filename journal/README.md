# Journal

Each entry records a design decision: the problem, every option with its numbers, and what failed. Its figures are of its own time; the
[manual](../README.md#documentation) has today's. Notes on single bugs are in [bugs/](bugs/README.md).

## Decisions

- [A concentrator's work, and flat against tree aggregation](aggregation.md)
- [A fault campaign on separate machines](fault-campaign.md)
- [A loss just after every server restarts](restart-cache.md)
- [A manual shed waited 30 s at 60.09 Hz](manual-shed-waits-for-frequency.md)
- [A marked radial line emptied every model](radial-line-models.md)
- [A random history of the store's faults and recoveries](store-random-history.md)
- [A relay host in the half second after a trip](host-saturation.md)
- [A relay's own decision, from a bank of simulated events](local-decision.md)
- [A relay's own power balance](local-power-balance.md)
- [A round for each island](rounds-for-each-island.md)
- [A seed gives the same study on every processor and protocol](repeatable-studies.md)
- [A shared run queue for unprivileged relays](wake-queue.md)
- [Alarms and last known figures](alarms.md)
- [An uncovered unit raised no alarm](uncovered-without-alarm.md)
- [Authenticating datagrams](envelope.md)
- [Backup trip](backup-trip.md)
- [Batteries before customers](batteries.md)
- [Bounded records, and a store that was replaced](record-capacity.md)
- [Build and CI time](build-time.md)
- [Bundling datagrams at each relay host](gateway.md)
- [Change control](change-control.md)
- [Classifying faults and steps](fault-and-step-classification.md)
- [Closing the loop on another simulator](external-simulator.md)
- [Closings are logged](logged-closings.md)
- [Code that only let release 0.2.0's programs run](release-0-2-0-programs.md)
- [Commands that race each other, a loss or a failover](command-races.md)
- [Console refresh](console-refresh.md)
- [Coverage by simulation](simulated-coverage.md)
- [Delivering a sample to hundreds of processes](process-bus.md)
- [Fault check on several machines](fault-check-several-machines.md)
- [Finding and sizing a split, by the mechanisms of its failures](sizing-and-finding-splits.md)
- [Finding trips with no unit meters](unmetered-decision.md)
- [Fitting a substation into a 256 kbit/s link](substation-links.md)
- [Fixed stages](fixed-stages.md)
- [Guard removal](guard-removal.md)
- [Hosts that start with the same wrong UTC](clock-confirmation.md)
- [IEC 60870-5-104](iec-104.md)
- [IEC 61850 GOOSE](goose.md)
- [Importing PSS/E cases](psse-import.md)
- [Incident records that survive an outage and admit their gaps](incident-records.md)
- [Inertia from frequency and voltage alone](inertia-without-feeder-mw.md)
- [Inertia on the AC grid](inertia-on-the-ac-grid.md)
- [Integrating the AC equations](ac-plant.md)
- [Limits that no change can remove](inherent-limits.md)
- [Lowering generation in an island with a surplus](generation-cut.md)
- [Measurements on seeds that were not tuned on](held-out-measurements.md)
- [Measuring inertia from one trip](inertia-estimate.md)
- [Models and the estimator on a grid of 2,000 substations](large-grids.md)
- [Naive designs](naive-designs.md)
- [No single process silences a host](single-processes.md)
- [One head key for leadership and replication](coordinator-leadership.md)
- [Online changes and personal accounts](online-changes.md)
- [Orders, silent feeders and unit outputs in a table](table-planning.md)
- [Outage accounting](outage-accounting.md)
- [Ranges from recorded trips](learned-ranges.md)
- [Reading records and cases from other tools](foreign-files.md)
- [Real devices](devices.md)
- [Relays that restart during a shed report too little load](relays-restart-in-fault.md)
- [Relief time at 10,000 relays](large-fleet.md)
- [Removing the old shed decision](old-decision-removal.md)
- [Restore and manual shed](restore.md)
- [Restore for each island, and black start](restore-for-each-island.md)
- [Rotating outages](rotating-outages.md)
- [Routing reports and tables through concentrators](report-routing.md)
- [Running scenarios with real processes](scenario-runner.md)
- [Running the fleet in virtual time](virtual-time.md)
- [Short circuits and islands in the plant](physical-faults.md)
- [Simulating 16 grids in one vector](simulation-lanes.md)
- [Sizing a loss by event playback](event-playback.md)
- [Slow telemetry, and the pace of a manual shed](slow-telemetry-and-manual-shed.md)
- [Stacked tags, and field checks that can be corrected](tags-and-field-checks.md)
- [Store membership after a restart](store-membership.md)
- [Sweeping short circuits, splits and whole substations](physical-fault-profiles.md)
- [Switching as three state machines](switching-state-machines.md)
- [Table age, commit time and view age across a failover](failover.md)
- [Table resends amplified an overload](table-resend-rate.md)
- [Telling a local opening from a simultaneous trip](close-supervision.md)
- [The AC baseline](ac-baseline.md)
- [The breaker tracker as state machines, and its exploration](breaker-state-machines.md)
- [The concentrators' measured decision](measured-decision.md)
- [The log and the store on a saturated host](log-latency.md)
- [The operator API](operator-api.md)
- [The release's defects, checked on running clusters](defect-checklist.md)
- [The simulated plant](plant-model.md)
- [The steady cost of a relay](relay-cost.md)
- [The verdict](verdict.md)
- [The web console](console.md)
- [The webhook](webhook.md)
- [The whole cluster on two cores](two-core-cluster.md)
- [Three ways in which a table was older than it seemed](table-age.md)
- [Trial on a clean machine](clean-machine-trial.md)
- [Tuning the RoCoF baseline](local-rocof.md)
- [Two properties of views that were not changed](views.md)
- [Unit meters](unit-meters.md)
- [What a cut-off relay believes: rounds, sags and a fair null](local-estimator.md)
- [What a relay may take from summaries after a split](rules-after-a-split.md)
- [What a sweep draws and what it counts](scenario-generation.md)
- [What each part gains in relief time](relief-time.md)
- [What one bus still cannot tell](limits-of-one-bus.md)
- [When a spontaneous PMU's configuration is still valid](spontaneous-configuration.md)
- [Who logs an opening, and when](event-log.md)
- [Why real trips had a longer tail than virtual ones](first-model.md)
- [Wrong answers of the connected decision](decision-errors.md)

## Superseded

The code that these describe has been replaced. Each names its successor.

- [A ramp outlasts its incident (open)](swing-after-ramp.md)
- [Completing a cut with no network](local-rounds.md)
- [Cut-off relays and the first 60%](cut-off-relays.md)
- [Cut-off relays were replaced, and then opened](emergency-replaces-cut-off-relays.md)
- [Deciding with no concentrator](standalone-decision.md)
- [Deficit estimator: a bank of Kalman filters](deficit-estimator.md)
- [Deficit estimator: calibration and noisy voltage](estimator-calibration.md)
- [Deficit estimator: the causes of rare failures](estimator-rare-failures.md)
- [Estimating the deficit on an AC grid](deficit-estimation.md)
- [Large losses with no unit (open)](large-loss-with-no-unit.md)
- [Leases in the fleet protocol](fleet-protocol.md)
- [Load was counted by presence, not by who heard it](substation-gaps.md)
- [Rare failures: their causes, their fixes and what remains](remaining-failures.md)
- [Shed policy](shed-policy.md)
- [Signatures in real time and at 50,000 relays](signatures-at-scale.md)
- [Sizing the first cut from the largest voltage step](fleet-step.md)
- [The estimator on traces that we did not simulate](estimator-on-other-grids.md)
- [The measured bound on every opening](measured-bound.md)
