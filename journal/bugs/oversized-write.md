# An oversized write hung every coordinator

**Found.** An independent model tester of the clients changed prices on 10,000 feeders and tripped a unit. No table
followed, even after a restart.

**Cause.** A pinned table copied every live order and exceeded 1.5 MiB. The rejection looked like an outage, so it was
repeated for ever. At 100,000 feeders one order or the settings can exceed the limit alone. Two records of a one-record
stream in one write were rejected too, as a put and a delete of one key.

**Fix.** Records that do not fit are stored in parts past their stream's end, each fenced by the head, and the head's
change commits them. An election deletes abandoned parts. A write omits records that it also trims. A large pinned table
keeps only the order that the log names. A stuck store holds nothing of the rejected write, so it recovers on upgrade.

**Rejected.** A bound for each kind of record would refuse documented fleets. A higher etcd limit only moves the hang.

**Cost and limits.** One more transaction for each 1.4 MB. Coordinators of the previous release cannot read parts.

**Tests.** `Mirror.*`, `Capacity.WriteAboveTheTransactionLimitCommitsAndTablesContinue`.
