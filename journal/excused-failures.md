# The sweep excused failures that the oracle did not share

**Found by** an independent model reviewer of the judges, by reading.

**Symptom.** Any failure of the oracle excluded a run with any violation of promise 1: its `no_recovery` excused an
over-shed in another incident. An unstable grid excused false openings and the servers' promises, and collapses that
the oracle avoided. `is_passed()` ignored a collapse, and a relay with a sensor fault could open out of order.

**Cause.** `is_excluded` compared promises, not violations, and a collapse was a flag beside the violations.

**Fix.** A collapse is a violation. Amount and frequency violations carry their incident, and the oracle excuses only
the same kind there. Instability counts only if the run itself was swinging before its first loss, and excuses no
collapse. A known-failure scenario must now name its kind; before, any failure passed.

**Cost.** Rates of broken promises are higher than those measured under the old rule. Two verdict tests had added a
loss with no event, which is a collapse, so they now add the event.

**Tests.** `Oracle.ExcusesOnlyTheSameKindInTheSameIncident`, `Oracle.UnstableGridExcusesOnlyAmountsAndFrequencies`,
`VerdictTest.AllowsNoShedForSmallLoss`.
