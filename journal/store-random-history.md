# A random history of the store's faults and recoveries

**Problem.** The store's tests tried one recovery at a time, and a killed process keeps its unsynced writes.

**Design.** `tools/faults/check_store_history.py` gives each member an ext4 image, whose shutdown call drops unsynced writes.
After each round it restarts the coordinators, whose memory could hide a loss, and compares the audit trail, the archives
and the tags with the confirmed requests. It needs root, so CI does not run it.

**Results,** in rounds without a violation, on successive builds:

| Members | etcd 3.4.23 | etcd 3.5.16 |
|---|---|---|
| 3 | 60, 22 | 50 |
| 5 | 60, 45 | 15 |

In the two runs of 60, each of the 62 reports of damage followed a fault on that disk. One further run failed: see
blocked-store-disk.md. The history cuts no links, and the two losses of omitted-leader.md needed that.
