# A restore can miss a breaker that is operable only briefly

An independent model reader of the journal listed it: of 125 refused restores, 11 had an operable breaker for under 2 s.

No fix is possible. A stuck breaker and a healthy one give the same readings until each is ordered to close. Take a grid
with more open load than one step, in which only one breaker obeys, and only during the first step. Whichever feeders
that step orders, the operable one can be another. Ordering all of them at once would pass the 5 MW step, the headroom and
the order whenever they are healthy, which is the usual case. Four search policies are compared in restore.md.

The refusal is true, `feeders_unavailable`, and the restore can be repeated. `KnownIssueSwitching` shows the case.

Remembering which breakers were stuck does not help: the first restore has no such history.

**Failed attempt.** Moving on after one attempt of the first step reaches every breaker of that test within 2 s. But after a leader's
failure, healthy breakers then close in the reverse order (`Restore.RetriesAStepThatThePreviousLeaderNeverSent`), and a larger
grid still has the fault.

**Later.** The first step took four attempts, 3 s, because a lost order looked like a stuck breaker. Now each step gets one attempt until a
breaker has closed. After that, the skipped feeders whose relays report no stuck breaker return to their ranks, so lost orders displace one step.
An attempt that no leader followed to its end is repeated. The search covers 5 MW in 0.8 s, and a shorter chance can still be missed: to order
more at once could close a step that relays take for a loss. Tests: `StuckBreakers.RestoreFindsABreakerThatIsOperableOnlyBriefly`,
`CommandRace.RestoreReturnsToTheOrderAfterItsFirstOrdersWereLost`.
