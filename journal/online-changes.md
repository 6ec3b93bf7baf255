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

### Why no order of hosts keeps the promises

A dd4a1ec deployment protects only its simulated plant, and the upgrade replaces that plant with an AC model.

| Option | Result |
|---|---|
| Relays of both releases on one plant | Tried above. Neither half hears the other, so each replaces the other's load. With hosts of 10%, at most the first and last steps are inside the fault budget. |
| A second fleet in shadow beside the old plant | That plant sends a feeder's measurements to one host, and takes its commands from that host alone. A new bus node would have to write the old shared memory too, which is code only for old programs. Not built. |
| The new plant first, with one lane for each fleet | The frames allow it. But the old fleet would then size losses on a plant that it has no model of, and the old coordinators refuse the new records, so the two fleets cannot share a log. Not built. |
| Stop the plant first and start it last | Chosen. The plant must restart in every option. While it is down there is no grid, and `zomara trip` fails. |

So this one upgrade is not online. What it can do is never run a grid with a mixed fleet. `apply` used to replace a running
dd4a1ec host's files and then fail on its shared memory; it now checks that first.

With 460 relays on six loopback hosts, the plant was down for 2.6 s, or 10 s on a saturated machine. The old release shed 58 of
60 MW before, and afterwards the log listed exactly the open breakers of both releases.

Every relay had a table 6 s after the plant's start, or 9 s when saturated. Three trips of 110 MW, two at that instant and
one 5 s later, shed 105.6, 104.8 and 104.8 MW by the log. One at the first instant that the plant accepted it, 2.5 s after its
start, shed only 82.7 MW, and frequency was 49.85 Hz after 10 s. So the changelog says to wait for the tables.

## Under systemd, with devices

`scripts/check-systemd` boots Debian 12 with `systemd-nspawn`, installs the package, and runs the small island as seven units
with HTTPS. The trial machine could not raise resource limits, so the nodes had no real-time priority. Each run trips 20 MW
once, and checks the amount, frequency, order and log, but not views or table ages.

| Change | Frames a second | The trip follows a restart of | Shed, MW | Nadir, Hz |
|---|---|---|---|---|
| Add and retire a feeder; then replace a host | 30 | a gateway, by 60 ms | 19.4 | 59.25 |
| Rotate keys | 120 | a concentrator, by 60 ms | 19.6 | 59.69 |
| Upgrade | 25 | a gateway, by 60 ms | 20.7 | 59.69 |
| Upgrade | 120 | a bus node, by 60 ms | 19.5 | 59.66 |
| Upgrade | 60 | four relays, by 30 ms | 20.6 | 59.61 |
| Upgrade | 60 | a gateway, by 2.1 s | 19.5 | 59.70 |
| Add and retire a feeder; then replace a host | 25 | a gateway, by 2.1 s | 19.3 | 59.55 |
| Rotate keys | 30 | a store member, by 50 ms | 19.6 | 59.56 |
| Upgrade | 25 | a coordinator, by 40 ms | 19.6 | 59.66 |
| Upgrade | 30 | a gateway, by 40 ms | **22.2** | 59.61 |

The last run broke the 10% limit. Its first round was right, 19.6 MW, and 200 ms later a second named Engines, which had not
tripped. The likely cause is that one of the four buses had no samples at the onset, so its angle was lost; that was not traced.
A stopping gateway can also be slow to exit, and the standby then waits 36 ms. An overlapping handover was not built.

An upgrade here reinstalls the same package, on three to five of the hosts. The first attempts failed for two reasons. `arm` is
refused before the first table, which the test had assumed otherwise. And all three concentrators wanted one loopback port for
their C37.118 output, so two exited. That output can no longer stop a concentrator.

`check_changes.py` was repeated with other seeds, units and instants:

| Change | Trips | Shed, % | Promises |
|---|---|---|---|
| `keys` | G04@5.013 G02@27.507 G06@50.2 | 98.3, 98.6, 98.1 | Held. A first attempt on a saturated machine was stopped at 100 s, unjudged |
| `programs` | G02@3.31 G04@41.107 | 103.9, 101.8 | Held, on a saturated machine |
| `programs` | G03@9.47 G01@33.93 | 99.6, 98.4 | Held |
| `fleet` | G08@1 G02@16.7 G05@31.3 | 102.3, 104.1, 105.1 | Held, on a saturated machine |
| `fleet` | G09@1 G01@11.83 G04@29.1 | 99.6, 103.6, 98.1 | Held |
