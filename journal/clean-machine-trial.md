# Trial on a clean machine

A development machine has every package, so it cannot show that set-up is complete. Each trial used
a `debootstrap --variant=minbase` root of Debian 12 with only `sudo`, `git` and `ca-certificates`
added, a user who is not root, and `taskset` to 2 cores. Other work shared those cores, though less
of it during real-time steps, so the times are upper bounds.

## The README's commands

| Step | Commit | Time | Result |
|---|---|---|---|
| `./demo`: packages, build and run | fde1d77 | 620 s (1,047 CPU-seconds) | No compiler warning. Every promise held; relief in 212 ms |
| Building the tests after that | fde1d77 | 240 s (473 CPU-seconds) | 775 tests, not run in this step |

## Commands in the documentation

At fde1d77, with the programs that `./demo` built. The root has no `curl`, so one was copied in.

| Commands | Result |
|---|---|
| `validate`, `init` with and without `--renew` | Worked |
| `study` of the demo, the small island and the three naive designs | Worked. Each naive design broke a promise, and held all without its option |
| `sweep` with 2 to 4 scenarios of four profiles, `--merge`, `--print-scenario` | Worked; none broken |
| `sweep --count 40 --grid examples/small-island` | Seed 2 broke the frequency limit, at 50 and at 60 Hz: three of its four units trip |
| `replay`, `estimate` | No opening and no estimate for a recorded sag; estimates from 160 ms into a synthetic ramp |
| `up`, `fail`, `trip`, `heal`, `start` and every operator command | Worked. `field-check` and `restore --feeders` were refused correctly: the substation was reachable and the feeders closed |
| Restore with `curl`, through a follower | Accepted in 0.5 s; a repeat returned the same outcome |
| `archive --keep-days 0`, 70 s after the trip | Saved 105 openings and kept 88, as many as were open. The log stayed complete |
| `store status`, `store backup` | Worked |
| `store restore`, then `up` | **Did not start** |

**The failed start.** With fault injection on, as on the stand-in, a store command maps the host's
link conditions. On a stopped host that created the runtime directory with mode 755, which `zomara up`
refuses. The store's own test missed it, because it starts its members without `zomara up`.
`map_shared_bytes` now creates the directory with mode 700.

After that fix, at b156ca3, with programs that were built outside the root:

| Commands | Result |
|---|---|
| `store restore`, then `up` | Armed in 5 s, with the backup's settings. The log had all 105 openings again 16 s after the start; the backup had 95 |
| `bench --profile relief --count 2` | Every promise held; relief in 153 and 230 ms. Opening to commit took up to 502 ms |

The table and estimator benchmarks and 20 `FleetProtocol` runs, also built outside, ran in the root.

The trial corrected three pages:

- A tag added after the backup was lost with no alarm, because the relays had restarted too.
- The two `archive` examples named the same file, so the second was refused.
- `sweep --grid` uses 50 Hz for the 60 Hz example unless it gets `--set nominal_hz=60`.

Not tried: the systemd unit and the disabling of Debian's etcd service, since the root has no init
system; several machines; ANDES; the store, runtime and growth benchmarks; `tools/api/check`,
`scripts/lint` and `scripts/fuzz`.

## The earlier trial

From 11da8ce to 7f98c72, `./test` passed in pieces, and the program that `scripts/package` packed held
every promise in a study. These failed:

- **Two of three demos broke the order promise**, with relief in 334 and 663 ms. The 32-core machine
  had a load average of 54, and `taskset` does not reserve cores. The likely cause is that relays waited
  for a core; [two-core-cluster.md](two-core-cluster.md) has the scheduling changes since.
- **Benchmarks** did not configure, because only `scripts/lint` installed `libbenchmark-dev`.
  `./test` now installs it.
- **The `curl` command** for a restore got `not_leader` from the first address that `zomara up`
  prints. Followers now forward commands.
- **`store start-without`** failed after 30 s with every member stopped. The page now says that the
  other members must be running. It was not tried again.

## `./test` as one command

At `d798655`, with its packages installed and its programs already built, `./test` took 549 s on 2 cores.
All 794 CTest tests and 25 console tests passed, except that the test that needs `tshark` was skipped.

## The package under systemd

The unit had never run, because the trial's root file system had no init. Commit e5cdac8 was packaged and
installed in a Debian 12 image from `debootstrap`, booted by QEMU with no network. Two instances ran
`examples/small-island`: the nine servers in one, and the plant with 48 relays in the other.

| Step | Result |
|---|---|
| Copy the host directories as root, and enable the units | 48 relays armed |
| Trip the 20 MW unit | 20.7 MW shed, and 14 openings logged |
| SIGKILL to the relays' supervisor; `systemctl restart` of the servers; reboot | Armed again each time, with the same log |
| `zomara store backup` as the user `zomara`, outside the unit's private `/tmp` | Saved |
| `apt-get remove` | No process or shared memory left; the data and the units' enabling links stay |

On an earlier build `ps` also showed the real-time and negative nice priorities, under the user `zomara`. That
install left Debian's own `etcd.service` running, so the manual now masks it first.

The guest did not boot with KVM, and under plain emulation on a busy host it made almost no progress.
`-icount shift=0,sleep=off` ties the guest's clock to its instructions, and worked. So this trial says nothing
about speed.

## With the AC plant and the new decision

Commit 0caa647 was cloned into a new root of the same kind, with nothing beside the clone. The root also got the
certificates of the package cache. Other work shared the cores, and paused the build at times.

| Step, as a user who is not root | Cores | Time | Result |
|---|---|---|---|
| The package installation of `./demo` | 4 | 124 s | Complete, with Debian's own npm |
| Its configure and build | 4 | 226 s (808 CPU-seconds) | All programs, with no compiler warning |
| `./demo` itself after that, without scheduling privileges | 2 | 24 s | Every promise held; 168.2 of 170 MW shed, relief in 161 ms |

`./test` was not run there. The manual's commands ran outside the root, with programs built at 78f493b.

| Commands | Result |
|---|---|
| `validate`, `init` with `--from`, `--reissue` and `--rotate-keys`, `study`, `judge`, `replay`, three `import-matpower` | Worked |
| `up`, `fail`, `trip`, `heal`, `start`, the operator commands, both `curl` examples, report and COMTRADE | Worked |
| `store status`, `backup`, `restore`, then `up` and an `apply` with no change | Worked; the log was complete |
| `sweep`, `study` and `compare-plant` with an existing ANDES environment | Worked |
| `tools/api/check`; the API benchmark at 80 ms | Passed; 84 ms at 10,000 relays and 93 ms at 50,000 |
| The store benchmark, stopped after two cases | At worst 96 ms after a kill of the leader, and 871 ms after a pause |
| `bench --testbed --lost-hosts 1`, 920 relays as two loopback hosts | Ran. Seed 735124256 did not recover to 49.8 Hz, and was excluded because the oracle also failed |
| `sweep` of each profile, with one or two seeds | `events_faults` seed 1 over-shed |
| `sweep` of the small island, 20 seeds | Seed 6 did not recover, and seed 10 broke the order |
| `sweep` of the IEEE 57-bus case, 6 seeds | Seed 2 shed before its first loss. The plant was at 59.27 Hz at time 0; the cause was not traced |
| The naive designs without their option | `shared-queue.toml` broke the order, with an inversion of 211 ms |

The trial corrected these:

- The manual listed `zomara history` without its required feeder.
- Its `bench --testbed` example was refused, because the options must repeat the deployment's relay and server counts.
- It did not say that `tools/api/check` needs `promtool`.
- A verdict at 60 Hz printed its limit as 59.75999999999999 Hz.

Not tried: the package and its unit, `apply` with a new revision, `store start-without`, creating the ANDES environment,
`run --simulator`, a sweep by `compare_schemes.py`, `check_changes.py`, the inertia distribution, the console's tests,
`scripts/lint` and `scripts/fuzz`.

## The package, on 2 cores

Commit cb4e1b1, in a new root of the same kind. Other work paused it at times.

| Step | Result |
|---|---|
| `scripts/package` | 18 minutes, with no compiler warning |
| The first half of `./test`, without the real-time and console tests | 14 minutes; 1,082 of 1,083 passed. The scenario `replaced-relays-next-incident` failed |
| From the installed package: `validate`, `init` with each option, `apply` on a stopped host, three `import-matpower` | Worked |
| `up`, `fail`, `trip`, `heal`, `start`, and both `curl` examples | Worked; 168.8 of 170 MW shed. The audit trail named the account, not the request's `operator` |

Not tried there: ANDES, the benchmarks, `tools/api/check`, `scripts/fuzz` and the checks for separate machines.
