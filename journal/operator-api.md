# The operator API

Problem: serve consoles, the command line and the scenario's client without delaying tables, and
behave the same in real and virtual time.

## One thread, bounded reads

Handlers read the coordinator's state on its own thread, so they need no locks or snapshots and
`study` runs the same code. Sockets and TLS have another thread. The cost is that a slow read delays
everything, so each was measured (`build/benchmarks/api_benchmark`, a fifth of the fleet open, CPU
time, one run on a busy 32-core machine):

| Read | 460 relays | 10,000 relays |
|---|---|---|
| View | 0.03 ms | 0.44 ms |
| Status | 0.06 ms | 0.94 ms |
| Buses; coverage; alarms | 0.19; 0.21; 0.04 ms | 0.66; 0.53; 0.46 ms |
| 100 rows of the table; log; restore | 0.65; 0.51; 0.36 ms | 0.94; 1.4; 1.5 ms |
| Table search | 0.16 ms | 7.5 ms, then 5.1 ms with `std::search` |
| A whole ranking | 1.05 ms | 42 to 47 ms, then 8.1 ms without a JSON tree |

The whole ranking mattered, because the scenario's client reads it just after a trip, while the log is
being committed. By addition, 20 consoles that each read the first six once a second take 80 ms of
each second at 10,000 relays. A limit on response bytes bounds the rest. Views and commands are
exempt, so a bulk export cannot block an operator.

## Redirect, not forward

A follower answers a command with the leader's index, and the client retries with the same request
id. Forwarding would need a second hop with its own timeouts, and clients need failover anyway.
Browsers can do the same, because the only credential is a bearer token and so any origin is allowed.

Followers lag by up to 0.4 s. In the first live trial `zomara audit` omitted the two commands that had
just been accepted. The command line now reads from the leader when there is one.

## Strict bodies

A restore without `mw` or `feeders` means everything. A lenient parser would turn `{"MW": 5}`,
`{"mw": null}` or an empty selection into that, so each is an error. For the same reason
`zomara restore` only shows the interlocks until it is given `--all`.

## Floods

201 connections that posted 2 MB previews stopped views for 6 s. Requests shared one queue, and a preview that failed to parse was
charged as 8 kB. A smaller body limit would refuse real settings for a large fleet, and a second thread would need a lock on the coordinator.

Large bodies are now metered for each account from the header, and each account's views, commands and other reads are served in turn.
Under the same flood for 3 s, 5,881 requests got 429, 3 were parsed, and the slowest of 37 views took 77 ms. The parts were not measured
separately, nor was a flood of TLS handshakes.
