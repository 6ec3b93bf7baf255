# Stuck breakers used up the time of late rounds

**Found by** a model developer, from a late recovery after a ramp and a trip (`events_faults`, seed 260020085).

**Symptom.** With 46 cheap breakers stuck, 18 of 20 losses in a line fault shed only 75 to 89%.

**Cause.** A relay whose breaker had ignored a trip reported itself ready again after 4 s. A held loss completes its cut, and a recovery
sheds, in the last 0.5 s of the incident. Those rounds selected the stuck breakers again, a few MW every 140 ms, until the deadline passed.

**Wrong guess.** That the recovery's forecast was wrong. It was within 0.01 Hz.

**Fix.** The relay stays unable until 9.9 s after the incident's first onset, and concentrators reserve nothing for it while it reports so.
All 20 losses and that seed then held.

**First try.** Every round's onset extended that time. An independent model tester added a load step, which is no loss, and a freed breaker then
stayed closed in the next incident (scenario `freed-breaker-after-load-step`). Extending it for unit trips alone failed once in 12, for a load step
that was named as one. The tester also showed that a breaker which a crew had reclosed was taken for stuck (`DoesNotTakeAReclosedBreakerForStuck`).

**Cost.** A breaker that is freed during an incident is skipped for the rest of it, which the order allows. After a shed for added load
alone, which is outside the promises, it is also skipped in a loss within those 9.9 s. Its fixed stage still retries each second.

**Tests.** `RetriesAStuckBreakerOnlyAfterTheIncident`, and the scenario `late-cut-with-stuck-breakers`.
