#pragma once

namespace zomara {

/// Initializes gRPC for the life of the process, and replaces its timer thread with one that sleeps
/// on the monotonic clock. gRPC's own sleeps until a wall-clock time, so after a step backward no
/// deadline would expire, and it spins for up to a millisecond before every timer.
void initialize_grpc();

}  // namespace zomara
