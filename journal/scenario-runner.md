# Running scenarios with real processes

**Problem.** `zomara run` must start 470 processes, inject real faults, share a machine with another
run, and leave nothing behind when it is killed. The same scenarios must also run on many machines.

## One supervisor

`run` writes a temporary one-host deployment, starts `zomara up` on it, and drives it with the
requests that a multi-host testbed takes. The alternative, a runner that forks the nodes itself, is
shorter but would have needed a second implementation of every fault for several machines, and
nothing could remove its files after SIGKILL.

- **Nothing left behind.** The supervisor gets SIGTERM when the runner dies, and each node gets
  SIGKILL when the supervisor dies (`PR_SET_PDEATHSIG`).
- **Ports.** Each run takes a random address in 127.0.0.0/8. Probing for free ports on 127.0.0.1
  would race with another run, and a crashed node must find its port still free. This broke once:
  the C37.118.2 listener bound 127.0.0.1 whatever the node's address, so a second run exited 2.
- **Isolation without root.** Network namespaces and nftables need privileges, and a proxy would
  double the datagram count. The transport reads link conditions from shared memory, below the node
  logic.

## Faults are sent early

At first the runner sent each fault when it was due. On one machine that is about a millisecond
late. On 27 machines with 10,000 relays, faults due at 2.214 s landed from 2.351 to 2.962 s: a TLS
handshake and 100 kB of JSON for each host, on hosts busy with the trip. Faults now leave 400 ms
early with their time, and each host waits for it on the sample clock.

## Nothing slow precedes a fault

3 of 200 real `faults` runs had a fault up to 0.75 s late. The supervisor waited for a fault's time
inside the request handler, and copied disks and restarted nodes there too, so the next request
queued behind all of that. Now the handler replies at once. One thread, at raised priority, only sends
signals and sets link flags. A second replaces disks and starts processes, and each node has its own
lock. A kill cancels a restart that is still queued, and a pause applies when the process starts. The
runner collects the real times once a second.

The test was 12 faults of the same 46 relays, 0.3 s apart, during a trip in a tenfold storm. Half were
crashes with an empty disk. The two builds ran alternately on one 2-core virtual machine, as root:

| Build | Latest fault of each run, s |
|---|---|
| Before | 2.79, 1.17, 3.24 |
| After | 0.08, 0.15, 0.02 |

A record is invalid from 0.25 s. The lead rose from 200 to 400 ms in the same change, and was not
measured by itself. Concurrent requests were rejected: a restart that overtook its kill would leave
the node down for the rest of the run.

## The baseline

The tag `baseline` is commit `7d84c27`. On 32 cores, `scenarios/largest-unit-trip.toml` held every
promise on seeds 1 to 5 in a row, with relief in 195, 142, 133, 137 and 147 ms, and the cluster was
armed 1.3 to 1.6 s after the start. `study` repeated byte for byte.

The wrong guess was that this would carry over to small machines. On a 4-core virtual machine the
same commit held on 1 of those 5 seeds: every incident status woke every relay, the processors
saturated, and commands came 70 to 160 ms after their samples at p99.
