# A rollback raised no alarm

**Found.** Three independent model testers restored a backup and then closed a feeder whose tag was lost: with restarted
relays, with relays that reconnected in groups, and with another deployment's backup.

**Cause.** The only witness was the median relay's table version, in memory. An unheard relay counted as 0, each group
adopted the lower version before the next was heard, and a foreign store could be ahead.

**Fix.** The founder of a restored store, or of one that lost most disks, writes a unique `zomara/loss` before any
member can join. Its intent is in member.toml before it seals its log. The alarm lasts until an acknowledgement names
that value. For other rollbacks, versions skip ahead after a gap, so a lost version stays recognisable, and the leader
remembers each relay that held one. Two raise the alarm.

A relay also saves the version of the first table after each operator command, and reports it after a restart. That
costs one small write on each relay for each command.

**Rejected.** One relay as a witness: a faulty one could block restores and exhaust versions. Refusing a foreign backup:
after `--renew` no identity remains to compare, so it raises the alarm instead.

**Cost and limits.** Versions are not consecutive across an outage of 5 s. A relay that reconnects after the 67 minutes
of retained tables reveals nothing.

**Why a rollback can stay silent** (`KnownIssueStoreRollback`). Compare two runs. In one, a tag is confirmed, every coordinator stops before a table has
carried that command to two relays, and every store disk reverts to just before the tag. In the other, the coordinators stop at that earlier instant. The
disks are then equal bit for bit, coordinators have none, and the relays hold the same tables, so no rule can alarm in the first run only. The only change
that separates them is to confirm a command once relays have saved it. That would refuse a do-not-close tag whenever the field network is down, to detect
a fault of all disks at once, which is beyond the store's budget of a minority.

**Tests.** `StoreRollback.*`, `RecoveryRealTime.RestoreLeavesAMarkAndAnImageOfItsDiskReplacesNothing`,
`RecoveryRealTime.SingleVoterConfirmsNothing`.
