# The log was reported complete while every relay was cut off

An independent model tester of clients' records found it. With all relays isolated, a trip opened 68 breakers, and the
API, the command line and the incident's report all called the empty log complete.

An unreachable breaker's reading counts only if frequency has been watched since then. With no frequency at all, the
comparison with an empty optional was true. It is now false. An incident also took its completeness from the restore
interlock, which knows nothing of a trip that shows only in telemetry. It now compares each unreachable breaker's last
reading or field check with its own end. The interlock counts a unit's trip as an incident too: a shed by cut-off substations
alone can keep frequency in the steady band. For a loss of that kind that matches no unit, see unseen-shed.md.

Tests: `Commands.RestoreNeedsEveryBreakerReadAfterATripThatLeavesFrequencySteady`,
`CommandRace.UnreachableSubstationLeavesTheLogIncompleteWithoutFrequency`,
`IncidentApi.IsIncompleteIfOnlyAnUnreachableSubstationMayHaveShed`.
