# ThreadSanitizer reported a race inside gRPC's libupb

**Found by** CI, twice, in `FiveMembersRealTime.LearnerComparesItsCopyWithNoOmittedFounder`. An independent tester repeated it in 2 of 90 runs.

**How it showed.** A `memcpy` in libupb, on one `RpcClient`'s thread, read a block that `absl::Cord` had allocated on another's.
The stack of the earlier write was "failed to restore".

**Cause.** gRPC keeps the children of an error as a `Cord` payload of an `absl::Status`, and parses them with upb. Its pollers are shared
by the whole process, so one client's thread can finish another's failed connection. It passes the status under `absl::Mutex` and its own
atomics, and Debian's build of neither is instrumented. ThreadSanitizer sees only the two intercepted `memcpy` calls.

`race:libabsl_` normally suppresses that report, through the stack of the *write*. If the writing thread has since overwritten its history,
only the stack of the read is left. That has one library frame, libupb, which no line named. This is why the report was rare.

**Evidence that the race is not real.** A program with two threads calls `grpc_core::StatusAddChild` and `StatusGetChildren`, and hands
the status over under an `absl::Mutex`, two seconds apart. It has no race by construction.

| Suppressions | The writer then idles | The writer then makes 3,000,000 calls |
|---|---|---|
| Before | No report | The same report, with the same lost stack |
| With `race:libupb` | No report | No report |

No object of Zomara's is in either access: its messages are parsed by protobuf-lite, and libupb never calls back into it.
Any test with two clients and a member that is down could meet the report, which includes most of `store_supervisor_test` and `etcd_test`.

**Fix.** `race:libupb` in `.ci/tsan-suppressions.txt`. A larger `history_size` was not chosen, because it would only make the lost stack rarer.
