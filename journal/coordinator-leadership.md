# One head key for leadership and replication

## Problem

Tables, the log, settings and restore each need a single writer, and etcd's leases and watches are not
safe to rely on. Any write can also time out and apply later.

## Options

- **A leader key as the fence, with independent writes.** Each kind of write then needs its own answer
  to "did it apply?", and a delayed write of the same leader can overtake a later one. Not built.
- **One head that every write compares and replaces, with one write in flight.** An unknown outcome
  has one answer: repeat the request and read the head. Chosen. The cost is that a log record can wait
  for the write before it, so everything due shares one transaction. In one real run (460 relays,
  tenfold storm, 93 openings) opening to commit took 27 ms at the median and 45 ms at worst.

All state is streams of immutable records, and the leader applies its own writes with the code that
followers use. There is no leader-only state to lose.

## Polling

The first version wrote a heartbeat every 400 ms, and followers polled the head every 100 ms and then
read the streams: about 27 requests a second. With the store leader, the coordinator leader and a
concentrator failing together, one real run had table gaps of 1.23 s (killed) and 1.29 s (paused).
That was far inside the 5 s limit, but the idle store used 0.3 of a two-core host. Tables now serve as
heartbeats, and followers read everything in one request every 400 ms: 6.25 requests a second.
The same scenario then had gaps of 1.64 s and 1.84 s, again in one run.

## Mistakes

- A leader stepped down as soon as summaries were 600 ms old, so a short stall of its own process would
  have cost an election. It now only stops writing, and steps down after a lease.
- Relays delete acknowledged records. After a backup was restored, the log could therefore never
  be complete again, and every restore would have been refused. The leader now relogs counted openings
  that nobody has sent for 10 s, without acknowledging them, so a relay's full record still arrives.
- Twelve guards were removed in turn to see a test fail. Judging summaries by their send time had no
  failing test: the test drained its stale queue in zero time. It now drains over a second.
