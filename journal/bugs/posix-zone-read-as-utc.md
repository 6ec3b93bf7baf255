# `TZ=AST4` started a rotating outage 4 hours early

**Found by** an independent tester of the control room's tasks.

**Symptom.** `TZ=AST4 zomara rotating-outage 3 --start 18:00` planned 18:00 UTC (2 of 2).

**Cause.** A `TZ` that was no IANA name silently meant UTC. So did an `/etc/localtime` that was a copy and not a link.

**Fix.** If the C library says that such a zone differs from UTC, a time with no offset is refused, and the error names `--time-zone`. Output stays in UTC, and is labelled so.

**Options not built.** Abseil does not parse POSIX rules, and a report sends the zone to the coordinator by name. Refusing every command would also block `status`.

**Cost.** None.

**Test.** `SystemZone.PosixRuleIsNotReadAsUtc`.
