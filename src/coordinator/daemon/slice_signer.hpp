#pragma once

#include <atomic>

#include "common/protocol/outbox.hpp"
#include "common/runtime/worker_thread.hpp"
#include "coordinator/daemon/mailbox.hpp"

namespace zomara {

/// Signs table slices on its own thread. A table for 50,000 relays takes over 100 ms, for which
/// summaries and API requests must not wait.
class SliceSigner {
 public:
  using SignFunction = std::function<std::string(std::string_view slice)>;

  /// `event` is set when a table is ready, and must outlive the signer.
  SliceSigner(SignFunction sign_slice, const WakeEvent& event)
      : sign_slice_(std::move(sign_slice)), signed_tables_(event, max_table_count) {}

  /// Takes the slices of one whole table out of `outbox`, if it has any, and appends the tables
  /// that are ready. A table that is still waiting for the thread is dropped when a newer one
  /// arrives.
  void exchange_slices(Outbox& outbox);

 private:
  static constexpr std::size_t max_table_count = 16;

  void sign_table(Outbox& slices) const;

  SignFunction sign_slice_;
  std::atomic<std::uint64_t> table_count_ = 0;
  Mailbox<Outbox> signed_tables_;
  WorkerThread worker_;
};

}  // namespace zomara
