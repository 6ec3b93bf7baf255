# Trial on a clean machine

A development machine has every package, so it cannot show that set-up is complete. The trial used
a `debootstrap --variant=minbase` root of Debian 12 with only `sudo`, `git` and `ca-certificates`
added, a user who is not root, and `taskset` to 2 cores. Other work shared those cores, though less
of it during real-time steps, so the times are upper bounds.

## Times

| Step | Commit | Time | Result |
|---|---|---|---|
| `./demo`: packages | 11da8ce | 108 s | |
| `./demo`: build | 11da8ce | 625 s (1,167 CPU-seconds) | No warning |
| `./demo`: run | 11da8ce | 25 s | Every promise held; relief in 259 ms |
| `./test`: further packages, Chromium, npm tools | b836b8e | 61, 26 and 19 s | |
| `./test -LE real_time` | b836b8e, 7f98c72 | 160 s, 245 s | None of 584 and of 604 failed |
| Real-time tests | b836b8e | 120 s | 31 of 36 were run, and passed |
| Real-time cluster tests | 7f98c72 | 54 s | The other 5 passed |
| Console tests: real cluster, then the rest | 7f98c72 | 70 s, 75 s | 25 passed |
| `scripts/package`, `dpkg -i` | 7f98c72 | 8 s | The installed `zomara study` held every promise |
| `./demo`: run | 7f98c72 | 38 s, with a small rebuild | **Order broken**; relief in 334 ms |
| `./demo`: run | 7f98c72 | 65 s | **Order broken**; relief in 663 ms |

`./test` was run in these pieces, never as one command. Its build, and every rebuild, used 18
cores, so the tests' build time on 2 cores was not measured. `PhasorTest.TsharkDecodesEveryStream`
is skipped, because `./test` does not install `tshark`.

## Two of three demos broke the order promise

In the second, F339 (rank 100) opened at 5.137 s and F226 (rank 93) at 5.279 s. That is 142 ms against an
allowance of 100 ms, and there were three more violations. The other promises held. Breaker travel
was normal, so the delay preceded the trip command. The 32-core machine had a load average of 54,
and `taskset` does not reserve cores. The likely cause is that a relay waited for a core, but
this was not confirmed, and nothing was changed for it.

The third had 22 violations: 5 feeders stayed closed, up to 14 ranks below an open one. It armed in
34 s instead of 5 s, which also suggests a starved machine. No run at this commit had 2 idle cores,
so a regression since 11da8ce is not excluded.

## Commands in the documentation

These worked as written: `init` with and without `--renew`, `validate`, `study`, `sweep` with 4 and
6 scenarios, `cmake --install`, `up`, `fail`, `trip`, `heal`, `start`, every operator command,
`store status`, `store backup`, `store restore`, the table benchmark and the inertia error
distribution. `field-check` and `restore --feeders` were refused correctly, because the substation
was reachable and the feeders were closed.

Three did not:

- **Benchmarks** failed to configure, because only `scripts/lint` installed `libbenchmark-dev`.
  `./test` now installs it.
- **The `curl` command** for a restore got `not_leader` from the first address that `zomara up`
  prints. The example now says that a command must go to the leader.
- **`store start-without`** failed after 30 s with every member stopped. The page now says that the
  other members must be running.

Not tried: the systemd unit and the disabling of Debian's etcd service under systemd, since the
root has no init system; a start after `store restore`; `zomara bench`, `replay` and `estimate`;
runs of the store, runtime and growth benchmarks; `scripts/lint` and `scripts/fuzz`.
