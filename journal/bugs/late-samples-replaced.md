# Relays with late samples opened and were replaced too

**Found by** an independent tester of the trip path, who delayed the process bus to 45 relays by 100 to 220 ms. Trips shed 112 to 118%, in 7 of 7 runs.

**Cause.** The roster dated a trip command by the sample of the report that announced it. The relay had received that sample late, so the
breaker's deadline passed on readings from before the command.

**Fix.** A command is dated no earlier than `network_delay_s` before its report arrived. The tester's case then shed 101%.

**Cost.** Behind a link that is slower than its setting, a stuck breaker is replaced later by the difference.

**Test.** `FleetLoadTest.AwaitsTheOpeningOfARelayWhoseSamplesAreLate`.
