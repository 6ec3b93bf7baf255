# Online changes and personal accounts

## Problem

At dd4a1ec the only change was `init --renew`: new keys for every node, and a stop of the whole fleet for
about 5 s. A trip in that time blacked out the island. Ports and server indexes followed the order of the
file, so one more feeder renumbered its host. All operators shared a token and typed their own name.

## Options

| Question | Chosen | Rejected, by reasoning and not built |
|---|---|---|
| Where identities persist | The previous output of `init`, which dd4a1ec also wrote | A manifest: a second format, which existing deployments lack |
| How nodes take a change | Keys, peers and accounts on SIGHUP; a restart for the rest | Restart for everything: about a minute for each of three rotation steps, and the simulated plant loses its state. Reload everything: every vector that is indexed by feeder would have to grow. |
| Rotation | Three steps for the whole fleet, with an alternate key pair | An activation time: a host that missed the revision would be cut off later, with nobody watching |
| Who restarts nodes | `apply`, through /proc and status files | The supervisor: it outlives an upgrade, and would parse newer files with older code |
| Accounts | In the deployment file; coordinators hold hashes | In the store: one command would revoke everywhere, but a restored backup would restore revoked tokens |
| Removing a feeder | Its row stays, marked `retired` | Names in stored records: a migration of every stream |

The cost of the first choice is one directory with every secret, now including the authority's key.

The first coordinator that knows an added feeder would write a head that the others refuse, leaving no
standby. It therefore campaigns 0.8 s after the normal election timeout, and the old ones lead until none is left.

## Measurements

`tools/faults/check_changes.py`, 460 relays on six loopback hosts of one 32-core machine, seed 1. Each
final result is one run, and both `zomara judge` and the independent checker found every promise held.

| Change | Time | Restarts | Losses, MW | Shed, % | Relief, ms |
|---|---|---|---|---|---|
| `keys` | 67 s | 18, no relay | 60, 100, 81 | 100.8, 98.6, 99.3 | 354, 153, 153 |
| `programs --trips G05@8 G01@30`, 10% at a time | 64 s | 476 | 60, 170 | 100.9, 99.1 | 354, 153 |
| `fleet --trips G08@1 G05@12 G04@26` | 42 s | 70, and 24 relays moved | 30, 60, 80 | 101.3, 106.8, 101.0 | 353, 355, 151 |

In `programs` the trips came 2.3 s and 0.6 s after the last restarts. Not run: HTTPS listeners through a
rotation (loopback uses TLS only for the store), device gateways, and systemd.

## What failed

- `fleet` first broke the order 32 times. A concentrator waited for a table row of every feeder that it
  served, and the old leader had none for the added one. With no rounds, the relays shed alone: 106.6%, with
  one feeder 1.9 s late. Tables now carry their feeder count. Reading that code showed a second case: rank
  histograms change their bin width when the fleet passes a multiple of 128, so they now carry the width.
- A concentrator restarted between two polls of `apply`, and so skipped its 2 s of settling. A changed process id now starts it.
- A retired feeder was left out of views, which implied that its open breaker was closed. It is now listed as unknown.
- A reload thread that started before the relay's `mlockall` would have locked its whole stack, so the relay locks first.

## The upgrade from dd4a1ec

Reports, bundles and incident messages all changed, so a relay works only with servers of its own release.
Process bus frames did not. Upgrading servers first or last leaves the whole fleet on fixed stages at some point;
upgrading them halfway keeps about half adaptive.

Tried with 242 and 218 relays on two hosts, each host down for 0.1 to 0.4 s. The old servers armed 218, and the
new ones 242 within 2 s of the last. The log, the audit trail and the old token carried over. A 100 MW trip,
about 27 s after the last old concentrator stopped, had a nadir of 49.76 Hz. New relays opened 50 feeders, and 12 more
opened that the new servers did not log, evidently old relays on their last table. Frequency was 50.26 Hz after 4 s.
So a mixed fleet saved the grid, and is outside the promises.

The plant then refused to start: a removed `[system]` key was also in `data/plant-0/plant.toml`, which no revision
replaced. A changed `dispatch` never reached the plant for the same reason. Revisions now include that file.
With it the upgraded hosts started on the same data: 460 relays were adaptive, and the log listed all 65 open breakers.
