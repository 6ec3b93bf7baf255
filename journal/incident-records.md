# Incident records that survive an outage and admit their gaps

On dd4a1ec an incident was stored 10 s after its last trigger, so stopping the cluster 7 s after a trip
lost it. Its report summed lost loads as zero (149.4 MW beside the overview's 165.5), took a nadir from
whatever samples existed, and timed recovery from the telemetry's stamp.

## Storage

| Option | Verdict |
|---|---|
| Write at shutdown | No help in a crash or a power loss |
| Append revisions to the `incident` stream | It keeps 100 records, so revisions would evict incidents |
| Store the trace in increments | A second format to reassemble and trim |
| Rewrite one `open_incident` record | Chosen |

A trace grows by 1 kB a second, and etcd keeps every revision until it compacts. The interval is
therefore a tenth of the incident's age, and the record shares a write that is due anyway. Openings
that arrive after an outage create their incident however old they are; before, those over 10 s old were
ignored.

A first test expected a complete trace after restarting each coordinator in turn, and failed. If
no survivor holds the samples since the last write, they are gone, and the record says so. Its replacement, which keeps a
survivor, found a real fault: a restarted leader that had missed the excursion ended its trace 2 s early.

## Unknown values

Coverage is computed when a record is read, so stored incidents gain it too. The overview, restore and
the report take a lost load from one function, which reads the pinned table. Writing that estimate into
the log was rejected: the log would hold a guess, and old entries would still need the table.

## Clock quality

The sample clock is set once from a host's clock. An error bound from `ntp_adjtime` was considered,
but node logic reads no wall clock, so an incident could not carry it. Both formats state code `F`.
