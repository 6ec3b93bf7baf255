# A second revision with the same number revived a revoked token

**Found.** An independent model tester of the operator's tools ran `init --from r1` again after `--reissue` in r2.

**Cause.** `apply` compared only revision numbers.

**Fix.** Each revision lists random ids of itself and its ancestors, and must list the installed one.

**Rejected.** Refusing equal numbers: a fork that is one revision longer passes.

**Cost and limits.** After a lost output directory, only `--renew` changes the hosts.

**Tests.** `StoppedHostUpdate.RefusesARevisionThatOmitsTheInstalledOne`.
