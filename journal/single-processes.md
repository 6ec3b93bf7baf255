# No single process silences a host

After the bus got [two lanes](gateway.md), three processes could still stop every relay of a host: its supervisor, its
device gateway, and the reader of its log. We found the third only by listing what the nodes share.

## The supervisor

Each node had a parent-death signal, so killing `zomara up` killed them all.

| Option | Verdict |
|---|---|
| Restart faster | Relays would still be down at the trip |
| A systemd unit for each node | Hundreds of units, and nothing for hosts without systemd |
| A standby supervisor | A killed `zomara up` would never end, and a supervisor is not needed within seconds |
| Nodes outlive it, and the next one adopts them | Chosen |

Adoption uses the scan of `/proc` that `apply` already had, and a pidfd for each node, so no pid file can be stale. A
process is killed instead if `host.toml` no longer lists it or the runtime directory lacks its status. The temporary host
of `zomara run` keeps the parent-death signal. A closed terminal used to end the nodes through that signal, so SIGHUP is
now an orderly stop.

The change would have hidden a dead supervisor, so nodes report it with their heartbeats, as `supervisor_down`.

The unit has `KillMode=process`. Under systemd 252 in a Debian 12 container on 2 cores, SIGKILL at a 170 MW trip left the
same 475 processes, and 104 of 104 openings were logged. `systemctl stop` left none, also with the supervisor paused. **A
stop within the 1 s between its death and its restart left all of them**; `systemctl kill` then ended them.

## The device gateway

| Option | Verdict |
|---|---|
| One process for each substation | A host often has one substation |
| Two active gateways | No gap, but every PMU and Modbus server must take two clients, a spontaneous UDP stream reaches one socket, and two counters could give one opening two log keys |
| A standby that kills a stalled gateway | Chosen. One writer at a time, and a failover is the crash recovery that the counters already had |

Only the chosen one was built. A plain restart would have lost four things, which the standby now inherits:

- Commands that the dead gateway had taken. A relay retries an adaptive trip only after 4 s.
- Coils that it had left on.
- Confirmed counts. Otherwise breakers are unknown until a leader answers. They come from the bus's own ring.
- A spontaneous PMU's CFG-2 frame. Otherwise a 36 ms stall would blind its stream for up to a minute.

The timeout of 36 ms leaves the standby over half of a command's 80 ms. It counts the standby's polls, so a pause of the
whole machine kills nothing.

One 20 MW trip for each row, on the small island with software devices, signalling the gateway of half of the relays:

| Signal | After the loss, ms | Longest gap in samples, ms | First and last coil, ms | Longest inversion, ms | Shed, MW |
|---|---|---|---|---|---|
| None | | 34 | 112, 114 | 1 | 19.6 |
| SIGSTOP | 20 | 103 | 84, 85 | 1 | 20.6 |
| SIGSTOP | 45 | 70 | 119, 123 | 3 | 20.6 |
| SIGSTOP | 60 | 68 | 103, 106 | 2 | 20.7 |
| SIGSTOP | 75 | 74 | 75, 114 | 38 | 20.6 |
| SIGSTOP | 90 | 81 | 91, 134 | 43 | 20.6 |
| SIGKILL | 45 | 55 | 109, 234 | 2 | 22.2 |
| SIGKILL | 70 | 50 | 106, 108 | 1 | 22.2 |
| SIGTERM | 60 | 64 | 129, 133 | 3 | 20.7 |

Each opened a prefix of the ranking, logged every opening once with its cause, and left no coil on.

With 460 relays and 40 software PMUs, SIGSTOP gave gaps of 72 to 82 ms in four trips. Three kept the order. **One broke
it**, with an inversion of 133 ms and skipped ranks. There the takeover ended 120 ms before the first command, and both
hosts' coils were slow. Three deployments shared the machine and their Modbus servers were timing out, which is the
likely cause. In all four, the PMUs at 30 frames a second were refused throughout. Repeated alone, with the signal at 45, 70
and 120 ms, three trips each opened a prefix of the ranking, with inversions of 3 to 13 ms, and shed 169 to 182 MW.

We first blamed those refused streams on a race: the kernel releases a dying process's lock before its ports. That
guess was wrong, but the race is real. A prototype that bound the port at once failed 19 times in 20, so the standby
now waits for the exit. No test covers that wait.

Without real-time priority, on 2 cores shared with two busy loops, one gateway was killed needlessly at start-up, and
none in the next minute.

## The log's reader

Every node wrote to one inherited pipe or journal socket, and the gateway logs after each coil. A stopped reader would
block each writer once the buffer filled. spdlog's asynchronous logger would add a thread to every relay. The sink now
writes without blocking, and counts what it drops. A pipe or terminal that another user owns cannot be reopened, and
still blocks; so does a log file on a stalled disk.

## The others

One 170 MW trip for each row, with 460 relays on two hosts and the signal 40 ms after the loss. A pause lasted 2.5 s.
Nine clusters shared the machine. No rank was skipped, all relays kept reporting, and every opening was logged.

| Process | Signal | Shed, MW | Relief, ms | Longest inversion, ms |
|---|---|---|---|---|
| None | | 168.1 | 137 | 29 |
| Supervisor | SIGKILL; SIGSTOP | 169.5; 173.9 | 172; 150 | 30; 29 |
| First bus node | SIGKILL; SIGSTOP | 179.0; 169.5 | 152; 151 | 45; 28 |
| Second bus node | SIGKILL; SIGSTOP | 169.5; 169.1 | 141; 156 | 29; 30 |
| Log reader | Pipe full and unread, and a bus node restarted meanwhile | 173.5 | 167 | 34 |

The simulated plant is single because it is the grid.
