#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "common/core/grid.hpp"
#include "coordinator/state/committed_state.hpp"
#include "store/interface/transaction.hpp"

namespace zomara {

struct StreamRecord {
  Stream stream;
  std::string bytes;
  std::uint64_t trimmed_count = 0;  ///< How many of the oldest records its write also deletes.
};

/// Records that commit together.
using WriteBatch = std::vector<StreamRecord>;

/// A batch with the head that it produces and the transaction that commits both.
struct PreparedWrite {
  WriteBatch batch;
  stored::Head head;
  StoreRequest request;
  /// Each stores one part of a large record. All must succeed before `request` is sent.
  std::deque<StoreRequest> part_requests;

  const StoreRequest& get_next_request() const {
    return part_requests.empty() ? request : part_requests.front();
  }
};

/// Maps `CommittedState` to the store's keys: builds reads and writes, and applies their results.
class StoreMirror {
 public:
  explicit StoreMirror(const Grid& grid) : grid_(&grid), state_(grid.feeders.size()) {}

  /// Reads the head, the loss mark and the next page of each stream.
  StoreRequest make_read() const;
  void apply_read(const StoreResponse& response);

  /// The request succeeds only if the stored head still equals `get_head()`, and it reads the head
  /// and the loss mark back. `head` is `get_head()` with the writer's leader fields.
  PreparedWrite prepare_write(stored::Head head, WriteBatch batch) const;
  void apply_write(const PreparedWrite& write);
  /// Takes the loss mark from the response to a write that has applied.
  void apply_loss_mark(const StoreResponse& response);

  /// True if the state holds every record of the last head that was read.
  bool is_caught_up() const;
  bool is_store_empty() const { return !head_bytes_; }
  /// True if a write would add feeders or units, which a coordinator without them cannot read.
  bool would_add_names() const {
    return head_.feeders().count() < grid_->feeders.size() ||
           head_.units().count() < grid_->units.size();
  }
  const stored::Head& get_head() const { return head_; }
  const CommittedState& get_state() const { return state_; }
  CommittedState& get_state() { return state_; }
  /// Returns the newest table version that this copy held when the store went back, or 0.
  std::uint64_t get_lost_version() const { return lost_version_; }
  /// Why the store's content cannot be used, or empty.
  const std::string& get_error() const { return error_; }

 private:
  std::string check_head(const stored::Head& head) const;
  void apply_head(const std::optional<std::string>& bytes, const std::string& loss_mark);
  void apply_page(Stream stream, const std::vector<KeyValue>& page);
  /// Returns false unless `entry` is the next record of `stream` or its next part.
  bool apply_entry(Stream stream, const KeyValue& entry);
  void trim_streams();

  const Grid* grid_;
  CommittedState state_;
  stored::Head head_;
  std::optional<std::string> head_bytes_;
  std::array<std::uint64_t, stream_count> next_indexes_{};
  // Of the record at `next_indexes_`: the parts that have been read.
  std::array<std::size_t, stream_count> part_counts_{};
  std::array<std::string, stream_count> partial_records_;
  std::string error_;
  std::uint64_t lost_version_ = 0;
};

}  // namespace zomara
