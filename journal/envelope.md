# Authenticating datagrams

**Problem.** One concentrator core must check 500,000 reports a second. Either end may restart with an
empty disk, the wall clock may step, and a restarted relay's first notice cannot wait for a handshake.

## The tag

`runtime_benchmark --benchmark_filter=compute_mac`, one run on a shared AMD EPYC VM:

| libsodium primitive | Report, 97 bytes | Full datagram, 1,384 bytes |
|---|---|---|
| SipHash-2-4, 128-bit output | 61 ns | 633 ns |
| XChaCha20-Poly1305, data only authenticated | 524 ns | 1,029 ns |
| Keyed BLAKE2b | 575 ns | 2,936 ns |
| HMAC-SHA-512/256 (`crypto_auth`) | 1,910 ns | 5,795 ns |

The budget is 2,000 ns a report, and everything but the tag takes about 1,000. libsodium's default,
`crypto_auth`, would miss the target. SipHash also needs no nonce, so no restart can weaken a static
key. The price is that payloads are not encrypted.

## Replay protection

These were rejected on paper, not built:

- A counter on disk fails with an old or empty disk, and puts a sync before a send.
- A handshake costs a round trip after each restart, and thousands at once when a concentrator restarts.
- Wall-clock stamps fail at a clock step.

Every host already has the sample clock, so a stamp from it orders a sender's boots and tells a new
receiver which datagrams predate it. The clock's own exchange cannot use stamps, and echoes a nonce.

## Moving the datagrams

`runtime_benchmark --benchmark_filter=receive_reports`, three runs on an 8-core VM:

| Change | Without | With |
|---|---|---|
| `recvmmsg` batches of 64 | 597,000 to 804,000 reports/s | 826,000 to 974,000 |
| UDP GSO and GRO in a tenfold storm, receiver only | 0.93 to 1.01 million | 3.1 to 3.7 million |
| The same, with the senders on that core | 163,000 to 170,000 | 752,000 to 825,000 |

A loopback send costs 4 to 5 us on these VMs, some seventy times the tag. Without offload, the storm's
230,000 reports a second would take 1.4 cores before any relay had computed anything. A sealed
fan-out is barely slower than a bare one, so the only way to make notices cheaper was to send fewer.

## Fuzzing

Three rounds of 45 s for each of the ten targets found nothing. That is shallow for `api_request` and
`grid_csv`, which ran only about 10,000 and 4,000 inputs; the others ran 130,000 to 8 million.
