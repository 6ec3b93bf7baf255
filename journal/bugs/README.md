# Bug notes

Each has a cause, a fix and the attempts that failed.

## In today's code

- [`$ZOMARA_TOKEN` silently replaced the local account of `--config`](token-variable-replaces-account.md)
- [`apply` blamed a healthy store member while another was down](apply-with-member-down.md)
- [`apply` failed on a server's host that gained relays](server-host-gains-relays.md)
- [`apply` restarted servers during an incident](apply-during-incident.md)
- [`breaker_stuck` cleared when its relay restarted](stuck-alarm-cleared.md)
- [`DevicesRealTime.Commissioning` and `MixedProtocols` failed now and then](intermittent-device-tests.md)
- [`init --renew` moved nodes away from their data](renewal-moves-nodes.md)
- [`init` accepted reordered substations without feeders](reordered-buses.md)
- [`replay` omitted units that were online at 0 MW](replay-omitted-idle-units.md)
- [`store restore` as root left files that the service could not open](restore-as-root.md)
- [`store start-without` succeeded although the store did not serve](start-without-not-serving.md)
- [`store_full` did not clear with 0.5 to 1 GiB in use](space-alarm-never-clears.md)
- [`store_rolled_back` was missing just after a restore](rollback-alarm-late.md)
- [`systemctl stop` left nodes running](stop-without-supervisor.md)
- [`TZ=AST4` started a rotating outage 4 hours early](posix-zone-read-as-utc.md)
- [`zomara archive` reported a refusal after it had deleted entries](archive-refused-after-deleting.md)
- [`zomara audit` printed no entry during an archive](listing-during-archive.md)
- [A backup from a full store was restored, and the store never started](backup-with-space-alarm.md)
- [A backup waited 10 minutes for a paused member](backup-of-paused-member.md)
- [A battery that tripped while its offset faded was shed twice](battery-trip-shed-twice.md)
- [A blackout showed a recovery, connected load and faulty sensors](blackout-figures.md)
- [A breaker closed after its tag was confirmed](tag-before-closing.md)
- [A brief outage ended a named shed, with no alarm](named-shed-stops.md)
- [A browser test counted acknowledged alarms, which can be raised again](browser-test-counted-acknowledged-alarms.md)
- [A browser test expected a feeder to be closed that could have been shed](browser-test-shed-before-blackout.md)
- [A charging battery's trip is not subtracted from a later loss (open)](charging-battery-trip.md)
- [A chunked body counted as 2 MiB](chunked-body.md)
- [A command exited 0 without writing its output](unchecked-output.md)
- [A command or a program undid a later opening](later-intent-undone.md)
- [A command reported a bad token, and took effect](rejected-token-hid-outcome.md)
- [A command with about 70 names was refused as invalid text](many-names-refused.md)
- [A concentrator that heard no substation counted as failed](idle-concentrator-stops-rounds.md)
- [A concentrator with a short gap outbid its peers](short-gap-outbids-peers.md)
- [A confirmation in the console did something other than it showed](confirmation-acts-on-other-state.md)
- [A coordinator showed "last known closed" against its own log](missed-opening-shown-closed.md)
- [A counter's steps invented openings](invented-counter-openings.md)
- [A crash just after `store_full` cleared stopped the store for good](crash-after-space-alarm.md)
- [A cut-off follower's webhook alarm never cleared](webhook-alarm-never-clears.md)
- [A cut-off leader served a wrong shed preview](cut-off-shed-preview.md)
- [A damaged database spread, or blocked a cold start](damaged-founder.md)
- [A dead substation with a commanded battery was not found](dead-battery-bus-is-missed.md)
- [A delayed abort stopped a later shed](delayed-abort.md)
- [A delayed approval undid a later change, and a refused restore cancelled a delayed shed](delayed-approval-and-shed.md)
- [A deployment that went from simulation to real devices started armed](renewal-to-devices.md)
- [A device that answered every request was unreachable](slow-poll-unreachable.md)
- [A double click acknowledged two alarms](click-on-moved-alarm.md)
- [A downstream reclosing just before an opening is logged too](opening-after-downstream-reclosing.md)
- [A failed 52a was trusted against the load](failed-52a.md)
- [A failover lost the counts that a failed disk had not saved](unsaved-counts-in-failover.md)
- [A feeder that ceased to export stayed closed behind higher ranks](former-exporter-armed-at-once.md)
- [A feeder that recloses during a shed stays closed](reclosing-during-shed.md)
- [A field check permitted a restore within 30 s of a shed](field-check-skips-hold.md)
- [A field check survived a loss that followed a larger swing](loss-after-swing.md)
- [A finished restore refused other restores for 30 s](finished-restore-waits.md)
- [A follower refused a command that had passed a proxy](proxied-command-refused.md)
- [A follower served state over 1 s old](follower-lag.md)
- [A form that was submitted again after "Outcome unknown" acted twice](resubmitted-form.md)
- [A founder that failed after `start-without` replaced later writes](failed-founder-outranks.md)
- [A full audit trail refused `archive` and `abort`](full-audit-refusals.md)
- [A gateway's takeover waited for threads of low priority, and for the disk](slow-gateway-takeover.md)
- [A GOOSE point was subscribed on a network that the gateway is not on](goose-point-on-other-network.md)
- [A host of 0.1.0 could join an upgraded fleet](old-host-in-new-fleet.md)
- [A host that started with a wrong UTC never joined the fleet](wrong-utc-at-start.md)
- [A host's new DNS name was missing from its certificates](certificate-name.md)
- [A host's restart lost the counts that a failed disk had not saved](unsaved-counts-in-restart.md)
- [A large forced oscillation passed for faults and trips](oscillation-passes-for-trips.md)
- [A large load drop after a correct shed causes an over-frequency](load-drop-after-shed.md)
- [A late answer changed the next entry](late-answer-resets-form.md)
- [A late record was compensated at a later price](late-record-price.md)
- [A leader that could not serve the relays kept leading](unserved-relays.md)
- [A leader with a wrong UTC stopped the tables for an hour](leader-with-wrong-utc.md)
- [A leader's damaged snapshot kept a member out for ever](snapshot-crashes-learner.md)
- [A load step at a trip stored a wrong inertia](load-step-in-a-trip.md)
- [A local opening just after a trip was taken for its effect](local-opening-after-trip.md)
- [A log of over 20,000 entries could not be archived](long-log-stuck.md)
- [A long resistive fault at a power station was shed just as it cleared](long-resistive-fault.md)
- [A long restore did not survive a restarted leader](long-restore-failover.md)
- [A loss beside a failed power station passed for its unit's trip](loss-beside-failed-station.md)
- [A loss during a supply interruption was over-shed](loss-in-supply-interruption.md)
- [A loss in a forced oscillation was sized wrongly](loss-in-forced-oscillation.md)
- [A lost source was placed at a silent neighbour, and sized up to 38% too high](source-placed-at-silent-bus.md)
- [A manual opening counted as automatic once its feeder was ordered again](reordered-manual-opening.md)
- [A manual shed chose feeders whose protection was ending](ending-protection.md)
- [A manual shed claimed a crew's opening](stuck-breaker-claimed.md)
- [A member's own check missed some flipped bits](undetected-bit-flip.md)
- [A meter's error, or its return in a ramp, passed for a loss](meter-error-passes-for-loss.md)
- [A minority that never served replaced the majority's writes](minority-history-wins.md)
- [A nearly balanced split was shed by several times its import, or tripped a healthy unit](nearly-balanced-split.md)
- [A new restore was answered with another tab's old outcome](request-id-of-another-tab.md)
- [A person approved her own proposal with an access token that had no name](own-approval-with-nameless-token.md)
- [A person removed a namesake's tag without its id](namesake-removes-tag.md)
- [A PMU's data was decoded with its old configuration](pmu-configuration-change.md)
- [A protection read `active` although its relay lacked it](block-state.md)
- [A reclosed feeder was armed, and ignored rounds](reclosed-feeder-ignored-rounds.md)
- [A reclosing between two scans of a device's inputs was not logged](scanned-inputs.md)
- [A refusal named feeders that were not requested](refusal-feeders.md)
- [A refused `start-without` took effect](refused-start-without.md)
- [A refused restore discarded the rest of a manual shed](countermanded-restore-discards-shed.md)
- [A refused restore ended a manual shed](refused-restore-ended-shed.md)
- [A refused restore ended an accepted one](repeated-restore-ended-first.md)
- [A relay that had just reconnected counted with an estimated load](reconnected-load-is-estimated.md)
- [A relay with a frozen meter refused rounds](frozen-meter-refuses-rounds.md)
- [A reload lost the console while its coordinator was down](console-reload.md)
- [A renewal from five members to three lost a tag](renewal-removes-members.md)
- [A repeated `apply` waited for the relays that a server's host had gained](repeated-apply.md)
- [A report blamed a relay whose feeder an operator had just opened](switched-feeder-blamed.md)
- [A report blamed healthy relays after a change of the order](order-change-in-incident.md)
- [A restart of the simulated plant opened feeders](plant-restart-opened-feeders.md)
- [A restarted coordinator accepted a scan with default values](default-telemetry-after-restart.md)
- [A restarted coordinator cleared `store_degraded`](server-alarm-restart.md)
- [A restarting SCADA's default values disabled the shed](default-telemetry.md)
- [A restore awaited a feeder that a field check had found closed](restore-awaits-closed-feeder.md)
- [A restore can miss a breaker that is operable only briefly](briefly-operable-breaker.md)
- [A restore continued through a unit trip](restore-through-unit-trip.md)
- [A restore in a small island caused its own incident](restore-outruns-units.md)
- [A restore onto a full disk was dropped, and applied later](restore-on-full-disk.md)
- [A restore outran a unit that ramped slowly](restore-outruns-slow-ramp.md)
- [A restore that was later refused superseded an abort](abort-behind-pending-restore.md)
- [A restore was answered with the next one's outcome](replaced-restore-answer.md)
- [A restore was refused although it had closed a breaker](refused-restore-closed.md)
- [A resumed coordinator took old telemetry for current](telemetry-after-pause.md)
- [A resumed relay reported the load from before its pause](load-from-before-a-pause.md)
- [A retired feeder kept an estimated load](retired-feeder-load.md)
- [A retired feeder opened and could not be restored](retired-feeder-opens.md)
- [A retired feeder's outage never ended](retired-feeder-outage.md)
- [A retry without `issued_s` undid a later command](undated-commands.md)
- [A rollback raised no alarm](silent-rollback.md)
- [A rotating outage voided the field check that it needed](opening-voids-field-check.md)
- [A round listed only 500 excluded relays, and the others opened beside their replacements](excluded-relays-truncated.md)
- [A running member served a damaged value](damaged-value-served.md)
- [A sag beside a trip passed for a second trip](sag-passes-for-second-trip.md)
- [A scenario with 33 to 64 concentrators crashed its relays](over-32-concentrators.md)
- [A second `zomara up` deleted a running host's runtime directory](second-supervisor.md)
- [A second fall ended the 30 s after openings that a field check found](second-fall-skips-hold.md)
- [A second restore extended the first one's timeout](joined-restore-timeout.md)
- [A second restore of an amount was refused as `nothing_to_restore`](spent-restore-joined.md)
- [A second restore on another host stopped the store](second-restore.md)
- [A second revision with the same number revived a revoked token](revision-fork.md)
- [A second study replaced the user's scenario](overwritten-scenario.md)
- [A server alarm stayed acknowledged when it spread](server-alarm-spread.md)
- [A shed opened other feeders than its preview](outdated-shed-preview.md)
- [A shed or restore expired behind other commands on a slow store](command-backlog.md)
- [A shed that joined a waiting one timed out at once](added-shed-timeout.md)
- [A short outage ended a manual shed](outage-ended-shed.md)
- [A simulation's backup armed real breakers](simulated-backup.md)
- [A slot cut 30% more than its amount](slot-excess.md)
- [A slow store made healthy breakers count as failed](slow-store-expired-steps.md)
- [A source at a weak bus was sized up to 17% wrong, or held for 170 ms](unknown-resistance-missized-source.md)
- [A split omitted an unmetered source in the smaller island](split-omits-unmetered-source.md)
- [A split within 2.5 s of a battery's response shed its relief again](split-forgets-battery-relief.md)
- [A stalled log stopped nodes and the supervisor](stalled-log.md)
- [A step of UTC](utc-step.md)
- [A store member with a blocked disk counted as healthy](blocked-store-disk.md)
- [A stray quote dropped six feeders](stray-csv-quote.md)
- [A stream of commands stopped manual shed and restore](commands-starved-switching.md)
- [A sweep ran a 60 Hz grid at 50 Hz](sweep-at-wrong-frequency.md)
- [A swinging area is excluded as wrong sensors (open)](swinging-area-excluded.md)
- [A test of the abort's time of issue failed on a busy machine](abort-test-counted-real-time.md)
- [A time stamp disarmed a whole GOOSE device](goose-change-without-state-number.md)
- [A trim deleted records that its archive did not hold](archive-of-an-earlier-client.md)
- [A trip at a gateway failover](trip-at-gateway-failover.md)
- [A trip just after a gateway failover lost its cause](trip-before-first-poll.md)
- [A trip just after a long power loss was shed late, short or twice](trip-before-the-first-model.md)
- [A trip just after a start under-shed](trip-before-the-first-table.md)
- [A trip released errors of the balance](trip-releases-unanswered-step.md)
- [A trip soon after a resynchronization was shed in one former island](trip-after-resynchronization.md)
- [A trip was missed when its output fell before its status](output-before-status.md)
- [A trip was shed as a step, which includes its own model's response](trip-shed-as-a-larger-step.md)
- [A trip's report gave the time of the restart as its onset](undated-onset.md)
- [A unit's second trip replaced its first in the incident](second-trip-of-a-unit.md)
- [A wrong estimate was shed without limit](estimate-shed-without-limit.md)
- [Adding a unit or a substation stopped rounds](added-unit.md)
- [After a restart of the servers, a master got old events again](iec104-replay-after-restart.md)
- [After an archive and a restart, a rotating outage began with the customers who were off last](archive-resets-turns.md)
- [After an archive, a report blamed the relays of feeders that were open already](archive-blames-open-feeders.md)
- [Alarms of the first 15 s left no record](start-up-alarms.md)
- [Alarms were wrong during and after a store outage](alarms-in-store-outage.md)
- [An aborted restore or manual shed resumed from a backup](backup-resumes-program.md)
- [An accepted arming was not shown as pending](pending-shadow-mode.md)
- [An acknowledged coverage alarm hid a worse cause](coverage-alarm-spread.md)
- [An archive deleted an audit entry that its file lacked](archive-lost-pending-restore.md)
- [An archive emptied retained incidents](archived-incident.md)
- [An empty store returned an armed fleet to shadow mode](empty-store-disarms.md)
- [An export failed on a slow link](slow-export.md)
- [An incident omitted untimed openings](untimed-incident-openings.md)
- [An omitted founder that still led replaced later writes](omitted-leader.md)
- [An omitted member or a used restore replaced later writes](stale-history-wins.md)
- [An online upgrade on limited links left the whole fleet on fixed stages](fragments-to-earlier-bus-nodes.md)
- [An open console kept the coordinators of its sign-in](console-changed-coordinators.md)
- [An opening lost its cause if its relay died before the record](relay-dies-before-record.md)
- [An oversized write hung every coordinator](oversized-write.md)
- [An unrelated setting superseded a delayed line mark](superseded-line-mark.md)
- [An upgrade from 0.2.0 invented log entries](flags-in-old-relays.md)
- [Another account's request id suppressed a tag](request-id-of-another-account.md)
- [Archives and backups destroyed data](overlapping-archives.md)
- [Arguments and addresses were misread](misread-arguments.md)
- [Arming about 480 units stopped every table](armed-units-overflow-table.md)
- [Breakers with unusable inputs were tripped, and also replaced](unreadable-breaker-tripped.md)
- [Browser tests read the leader twice, from two coordinators](tests-read-the-leader-twice.md)
- [Changing the case of a name closed a tagged breaker](renamed-feeder-closes.md)
- [COMTRADE showed missing samples as 10 Hz above nominal](comtrade-missing-samples.md)
- [Connections without a token displaced consoles](anonymous-connections.md)
- [Corrected nameplates were scaled by the old factor](corrected-nameplates.md)
- [Coverage said `covered` while every relay was on its fixed stage](covered-with-expired-table.md)
- [Cut-off relays took a rise of the voltage for a fault](voltage-rise-taken-for-a-fault.md)
- [Cut-off relays topped up a second loss while the fleet replaced them](top-up-races-replacement-for-second-loss.md)
- [Damage that checksums could not see replaced intact disks](damaged-page-structure.md)
- [Delayed and repeated commands undid later ones](delayed-commands.md)
- [Details of an opening were logged under an older count](provisional-count-details.md)
- [Device counter faults](device-counter-faults.md)
- [Exploring the coordinators' switching](switching-explorer.md)
- [Exports delayed views](exports-delayed-views.md)
- [Fast reclosings were miscounted](fast-reclosing.md)
- [Feeders of a PMU that is down](feeders-of-a-down-pmu.md)
- [Five members confirmed a write on two disks](five-members-two-disks.md)
- [Fixed stages add to an adaptive shed](stages-add-to-an-adaptive-shed.md)
- [Fixed stages opened together after a gap in every relay's samples](stages-resume-together.md)
- [Followers showed an acknowledged alarm as unacknowledged during a restore](acknowledgement-during-restore.md)
- [g++ 12 inverted a comparison of two bits](compiler-inverts-bit-comparison.md)
- [Gateway lost counts](gateway-lost-counts.md)
- [IEC 104 lost a line's state that it had confirmed](iec104-line-state-lost.md)
- [Imports lost load or were refused](matpower-load-mismatch.md)
- [Invalid device inputs](invalid-device-inputs.md)
- [Large generation that returns after a fault (open)](large-generation-returns.md)
- [Late contacts raised `breaker_stuck` at a closing](late-contacts-fail-a-closing.md)
- [Lines that reclose after 0.1 s are treated as a split (open)](split-declared-at-reclosing.md)
- [Lists and messages ignored field checks](field-check-statements.md)
- [Load before trip](load-before-trip.md)
- [Load switching in a forced oscillation opened feeders](switching-in-oscillation.md)
- [Locating a loss in a gap crashed the concentrator](gap-location-read-a-missing-sample.md)
- [Losses with an unreported line outage](unreported-line-outage.md)
- [Lost operations were logged again too late](slow-recovery-of-lost-records.md)
- [Manual shed exceeded its request](late-manual-openings.md)
- [Modbus coil writes](modbus-coil-writes.md)
- [Moving a substation to another host lost openings](moved-relay-lost-opening.md)
- [Moving two concentrators at once cut relays off](moved-concentrators.md)
- [Nothing could be shed for recovery after most of a loss had returned](no-spare-after-partial-return.md)
- [Old telemetry overrode the measured size](old-telemetry-size.md)
- [Older data replaced confirmed writes in four recoveries](histories-by-evidence.md)
- [On a slow link, a substation's frames grew until its relays were unheard](slow-link-frames-diverge.md)
- [On fixed stages, voltage collapsed before frequency reached a stage](voltage-collapse-before-stages.md)
- [One full disk kept a healthy member out](failed-learner-keeps-slot.md)
- [One large feeder blocked every later rank](oversized-feeder.md)
- [One meter that failed at a split made the concentrators trip the last machine](failed-meter-hides-unit-trip.md)
- [One meter's false trip at a split blacked out the island with the surplus](false-trip-at-split.md)
- [One PMU moved the fleet's frequency](wrong-pmu.md)
- [One wrong load channel collapsed the grid](implausible-load.md)
- [Opening attribution](opening-attribution.md)
- [Openings that only the load showed were not logged](unread-openings.md)
- [Operator commands failed although one coordinator answered](status-of-last-coordinator.md)
- [Other noise hid known failures](noise-hides-known-failures.md)
- [Protected feeders removed the first fixed stages](blocks-remove-fixed-stages.md)
- [Rejoins were slow on a loaded host](slow-rejoin.md)
- [Relay close check](relay-close-check.md)
- [Relay unread disk](relay-unread-disk.md)
- [Relays that could only receive opened after their replacement](reserve-and-new-table.md)
- [Relays with late samples opened and were replaced too](late-samples-replaced.md)
- [Renewed orders ignored new exclusions](renewed-orders.md)
- [Repeated close pulse](repeated-close-pulse.md)
- [Repeats of one command delayed every other](repeats-filled-command-queue.md)
- [Replaced relays opened on a round that one concentrator still repeated](stale-reservation.md)
- [Replay missed a fall to 48.2 Hz](replay-misread-records.md)
- [Replayed clock requests moved a host's sample clock](replayed-clock-requests.md)
- [Replies to telemetry starved an IEC 104 master's events](iec104-replies-starve-events.md)
- [Restore closed a breaker that a crew had reopened unseen](unobserved-breaker.md)
- [Restore closed a breaker that was reopened between two timely polls](cycle-between-polls.md)
- [Restore closed a feeder on a guessed cause](presumed-cause.md)
- [Restore was accepted after a fall that was masked or unobserved](masked-fall.md)
- [Restore was accepted after a shed that only cut-off substations made](unseen-shed.md)
- [Restore was accepted after an incident that the leader had not seen](unseen-incident.md)
- [Resumed relays opened beside their replacements](resumed-relays-claim-reservation.md)
- [Retired feeders counted as healthy relays](retired-feeders-in-budget.md)
- [Rounds spent the tolerance on feeders of failed substations that could not open alone](rounds-cover-failed-substations.md)
- [SCADA values that were older than their post over-shed a trip](undated-telemetry.md)
- [Second shadow interval](second-shadow-interval.md)
- [Servers that stopped between rounds left the shed short](servers-stop-between-rounds.md)
- [Seven alarms never reached an IEC 104 master](iec104-alarms-without-points.md)
- [Shadow mode fired a critical alert](shadow-alert.md)
- [Slow modbus trips](slow-modbus-trips.md)
- [Stuck breakers used up the time of late rounds](stuck-breakers-delay-late-rounds.md)
- [Successive manual sheds had no interval between their steps](successive-manual-sheds.md)
- [Summaries with no round stopped relays from deciding](summaries-without-a-round.md)
- [Telemetry with the wrong sign was accepted](negated-telemetry.md)
- [The 257th unacknowledged opening lost its details](unacknowledged-openings.md)
- [The advised repeat of a restore undid a later shed](repeated-command-time.md)
- [The archive lost the times of onset and command](archive-lost-times.md)
- [The C37.118 output marked healthy relays as lost](phasor-output-lost-bursts.md)
- [The C37.118 output sent lost values as 0 Hz](unmeasured-phasor-output.md)
- [The C37.118 output stayed off after its port was taken](phasor-port-taken.md)
- [The command line dated a command after its failover](command-dated-after-failover.md)
- [The console called a command refused after its outcome had been unknown](console-retry-forbidden.md)
- [The console dated an abort too early](console-abort-time.md)
- [The console shed twice if an unknown outcome resolved during the confirmation of its repeat](console-repeat-during-dialog.md)
- [The console showed figures without their qualification](console-unmarked-figures.md)
- [The documented trip test was refused](commissioning-trip-test.md)
- [The feeders of a cancelled rotating outage joined an alarm under an old date](cancelled-outage-alarm-date.md)
- [The first loads of relays that started late were shed as losses](first-loads-taken-for-losses.md)
- [The fleet counted cut-off feeders at an old load](silent-loads.md)
- [The fleet waited a second for relays that had crashed](stopped-relays-are-awaited.md)
- [The id of a lost tag removed another crew's tag](tag-id-after-rollback.md)
- [The log was reported complete while every relay was cut off](log-complete-without-relays.md)
- [The oracle's plant started later than the run's](oracle-started-late.md)
- [The package could mask a user's own etcd](package-masks-used-etcd.md)
- [The PSS/E import misread five kinds of generator, and refused an apostrophe](psse-generators-misread.md)
- [The report blamed a healthy relay](next-rank-blame.md)
- [The report judged a correct shed as broken](report-net-deficit.md)
- [The retirement steps stranded a shed feeder](unsheddable-exclusion.md)
- [The return of one substation's voltage erased a loss in progress](voltage-return-erases-loss.md)
- [The settling of frequency after a shed voided a field check](interlock-after-field-check.md)
- [The size of a loss with no unit grew for seconds](meter-noise-raised-line-losses.md)
- [The sweep excused failures that the oracle did not share](excused-failures.md)
- [The systemd unit could not start a host with a non-ASCII name](host-name-in-unit.md)
- [The trip of a starting unit whose meter had been silent was shed twice](fast-start-with-silent-meter.md)
- [The upgrade filled the log of closings](upgrade-fills-closings.md)
- [The upgrade of a server host put its relays on fixed stages](upgrade-of-server-host-with-relays.md)
- [The verdict, the oracle and the expected failures could each hide a bug](lenient-judges.md)
- [The voltage rises to 1.6 pu after a large shed (open)](overvoltage-after-large-loss.md)
- [The voltage rule blacked out the grid after a plain trip](voltage-rule-blacks-out-grid.md)
- [The webhook dropped an occurrence that recurred within 10 s](webhook-quick-recurrence.md)
- [The webhook ignored `no_proxy`, and repeated an event that had status 200](webhook-proxy-and-status.md)
- [ThreadSanitizer reported a race inside gRPC's libupb](tsan-report-in-upb.md)
- [Three kills of etcd discarded an intact disk](killed-founder.md)
- [Two feeders could share a Modbus address](shared-modbus-address.md)
- [Two messages around an archive were wrong](messages-after-archive.md)
- [Two stale readings of one meter shed a trip a second time](stale-meter-starts-unit.md)
- [Two switchings of load were shed when noise raised their sum](two-switchings-passed-by-noise.md)
- [Valid JWTs were refused after a key rotation, or an error at the key set's URL](valid-tokens-refused.md)
- [With `/dev/shm` full, a healthy host's nodes died at the trip](full-runtime-directory.md)
- [With real devices, closings and openings had no time](device-movement-times.md)

## Superseded

- [A 7 MW trip left frequency low](small-loss-without-headroom.md)
- [A concentrator that missed the onset still decided](concentrator-frame-gaps.md)
- [A concentrator with a slow clock led without frames](concentrator-clock-offset.md)
- [A cut-off relay ignored the fleet's early opening](early-opening-ignored.md)
- [A cut-off relay takes a punctual fleet for an absent one](oversized-loss-seems-overdue.md)
- [A cut-off relay took a line fault for a change of its measurement's source](long-fault-hides-the-swing.md)
- [A large cut-off feeder opened and was replaced too](large-cut-off-feeder-replaced.md)
- [A large feeder was counted at half its load](large-feeder-in-a-bin.md)
- [A large fleet repeated a round that opened nothing](repeated-empty-round.md)
- [A large loss at a power station passed for the trip of its unit](loss-named-as-smaller-trip.md)
- [A late relay and its replacement both opened, or the relay never did](late-relays-and-replacements.md)
- [A later round opened unheard relays and their replacements](replacement-beyond-unheard-relays.md)
- [A line fault with a loss collapsed the small island](fault-on-a-compact-grid.md)
- [A load drop cancelled a later loss](load-drop-cancels-loss.md)
- [A long line fault just after a loss, with cheap relays cut off (open)](long-fault-after-loss.md)
- [A loss in a line fault or a gap was shed twice](round-exceeds-evidence.md)
- [A loss in a shallow line fault was shed several times over](loss-in-shallow-fault.md)
- [A loss in a short outage of the process bus was shed out of order](short-outage-breaks-order.md)
- [A loss just after a trip was never shed](loss-merged-with-trip.md)
- [A loss near a fault's start or clearing was sized wrongly](jumps-hidden-near-a-fault.md)
- [A loss of 12 MW is not shed (open)](indistinct-small-loss.md)
- [A loss that lowered the voltage was shed too late](voltage-collapse.md)
- [A loss together with a trip was completed too late](late-completion-of-a-clean-step.md)
- [A missed step left the cut short](final-measurement.md)
- [A partial shed made a loss of 41 MW look too small](partial-shed-hides-a-small-loss.md)
- [A relay added its own estimate to a round's reach](own-estimate-added-to-round.md)
- [A round skipped a healthy relay whose reports were late](late-reports.md)
- [A second loss during a short outage was under-shed](second-loss-in-outage.md)
- [A second loss just after the first was under-shed](second-loss-under-shed.md)
- [A second trip on an old table](second-trip-on-an-old-table.md)
- [A second trip or a fault just after a trip collapsed the grid](event-just-after-trip.md)
- [A short gap after a round shed the loss twice](openings-counted-by-shares.md)
- [A small loss after a shed opened nothing](small-loss-after-shed.md)
- [A small loss among the openings for a trip was not shed](small-loss-among-openings.md)
- [A step of frequency across a short gap opened a feeder](step-across-a-gap.md)
- [A swing after an outage counted as a further loss](swing-after-outage.md)
- [A trip at the end of a gap in the samples was under-shed](trip-in-a-gap.md)
- [A trip that relays had shed was shed again](trip-reported-at-later-step.md)
- [A trip together with another loss collapsed the grid](trip-with-other-loss.md)
- [A tripped unit returned to the model while telemetry was down](trip-forgotten-without-telemetry.md)
- [A unit started while relays were cut off, and they undersized a later loss](unit-starts-while-relays-are-cut-off.md)
- [A voltage collapse blocked the relays that had to shed](undervoltage-blocks-cut-off-relays.md)
- [Added load read 16% high](added-load-read-high.md)
- [After a network outage, the relays' own openings passed for the trip](openings-taken-as-onset.md)
- [An emergency over-shed two trips in a fault (partly open)](emergency-after-openings.md)
- [An old table or one failed link stopped or mis-sized rounds](concentrator-membership.md)
- [Concentrators did not complete a cut that relays made in an outage](completion-after-outage.md)
- [Concentrators discarded the reports of a fleet that was late as a whole](late-fleet.md)
- [Cut-off relays and their replacements both opened for a second trip](second-trip-after-shed.md)
- [Cut-off relays missed a trip after a load drop](trip-in-a-swing.md)
- [Cut-off relays repeated the fleet's completion](top-up-repeats-completion.md)
- [Cut-off relays shed all of a small loss before the fleet](small-loss-taken-as-overdue.md)
- [Cut-off relays stayed closed after a loss that they had measured](whole-trace-fit.md)
- [Cut-off relays subtracted a manual shed from the next loss](manual-shed-offsets-a-loss.md)
- [Cut-off relays that were known to run were replaced, and then opened](running-relays-replaced.md)
- [Cut-off relays took a gradual return for a shed](gradual-return-taken-for-a-shed.md)
- [Cut-off relays took a shed for returning generation](shed-taken-for-a-return.md)
- [Cut-off relays took a trip for a larger unit's](cut-off-relays-name-a-larger-unit.md)
- [Cut-off relays topped up a loss just after the fleet had replaced them](top-up-coincides-with-replacement.md)
- [Frequency left the band after generation had returned](swing-after-returned-generation.md)
- [Load switching after a small trip was shed](switching-after-small-trip.md)
- [Load that dropped in a fault and returned opened feeders](load-dropped-in-fault.md)
- [One large feeder changed the load of all others](histogram-rounding.md)
- [One missing frame doubled a shed](missing-frame-in-shed.md)
- [One opening hid a trip](opening-hides-trip.md)
- [Other events passed for a unit's trip](imitated-trips.md)
- [Recovery spent a tolerance that two losses did not leave](recovery-after-several-losses.md)
- [Relays that failed just before a postponed cut were not replaced](relays-fail-before-completion.md)
- [Returning load opened feeders](returning-load.md)
- [Rounds found a disconnected block a few relays at a time](disconnected-block.md)
- [Substations that opened unseen were replaced](unread-breakers-replaced.md)
- [The emergency bound was too low for several losses](emergency-bound-capped.md)
- [Three seeds that broke only after later fixes (open)](marginal-seeds.md)
- [Three trips within 0.1 s collapsed the grid](staggered-trips.md)
- [Top-ups with no network missed the tolerance](top-ups-with-no-network.md)
- [Two concentrators each completed a loss to their own size](lead-changes-each-second.md)
- [With no network, a large loss in a line fault passed 48.8 Hz](fast-fall-without-signature.md)
- [With no network, the shed ignored load that had changed](load-changed-since-table.md)
