#pragma once

#include <array>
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
};

/// Maps `CommittedState` to the store's keys: builds reads and writes, and applies their results.
class StoreMirror {
 public:
  explicit StoreMirror(const Grid& grid) : grid_(&grid), state_(grid.feeders.size()) {}

  /// Reads the head and the next page of each stream.
  StoreRequest make_read() const;
  void apply_read(const StoreResponse& response);

  /// The request succeeds only if the stored head still equals `get_head()`, and it reads the head
  /// back. `head` is `get_head()` with the writer's leader fields.
  PreparedWrite prepare_write(stored::Head head, WriteBatch batch) const;
  void apply_write(const PreparedWrite& write);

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
  /// Why the store's content cannot be used, or empty.
  const std::string& get_error() const { return error_; }

 private:
  std::string check_head(const stored::Head& head) const;
  void apply_head(const std::optional<std::string>& bytes);
  void apply_page(Stream stream, const std::vector<KeyValue>& page);
  void trim_streams();

  const Grid* grid_;
  CommittedState state_;
  stored::Head head_;
  std::optional<std::string> head_bytes_;
  std::array<std::uint64_t, stream_count> next_indexes_{};
  std::string error_;
};

}  // namespace zomara
