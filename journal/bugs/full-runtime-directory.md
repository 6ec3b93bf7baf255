# With `/dev/shm` full, a healthy host's nodes died at the trip

**Found by** an independent tester, who filled the file system of two relay hosts. There was no alarm. At the trip, 29 nodes exited with SIGBUS, nothing opened, and the grid blacked out.

**Cause.** Shared files were sparse. Commands, broadcasts and the ends of queues are first written in an incident, and tmpfs answers a page fault that it cannot serve with SIGBUS.

**Fix.** A file of up to 0.5 MB is allocated when it is mapped. The process bus has 332 MB, for 100,000 feeders, so each relay allocates only the slots of its own feeder, there and on the station bus, and the
parts that the host shares. A node that cannot do so exits at its start with the cause, and the usual alarms follow.

**Cost.** About 50 kB for each relay. Before Linux 5.14, `MADV_POPULATE_WRITE` is missing and nothing changes.

**Test.** `PageAllocation.TripNeedsNoFurtherSpaceInTheRuntimeDirectory`.
