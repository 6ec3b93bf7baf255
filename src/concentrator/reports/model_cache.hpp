#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "common/core/time.hpp"
#include "common/protocol/model_transfer.hpp"

namespace zomara {

/// Fetches each response model once from the leader, and serves it to relays at a limited rate.
/// The whole fleet asks for new models just after a unit trips, and rounds must not wait for that.
class ShardModelCache {
 public:
  static constexpr std::size_t max_chunks_per_tick = 128;

  explicit ShardModelCache(std::size_t max_model_count) : max_model_count_(max_model_count) {}

  /// A table from `coordinator` names `hash`. When full, evicts the least recently named model.
  void prefetch_model(MonotonicTime now, const std::string& hash, NodeId coordinator);

  /// Returns the model's content when `chunk` completes it.
  std::optional<std::string> add_chunk(const wire::ModelChunk& chunk);

  /// Replaces the relay's queued request, so the queue holds at most one for each relay.
  void add_request(FeederId relay, const wire::ModelRequest& request);

  void handle_timer(MonotonicTime now, Outbox& outbox);

  /// Requests for a model that the cache did not hold. One that is being fetched is sent later.
  std::uint64_t get_miss_count() const { return miss_count_; }

 private:
  struct Entry {
    ModelAssembler assembler;
    std::optional<ChunkedModel> model;
    NodeId source;
    MonotonicTime named_time;
    MonotonicTime next_request_time;
    std::map<FeederId, wire::ModelRequest> waiting_requests;
  };

  void request_missing_model(MonotonicTime now, Outbox& outbox);
  void answer_requests(Outbox& outbox);

  std::size_t max_model_count_;
  std::map<std::string, Entry> entries_;  ///< By hash.
  bool has_missing_model_ = false;
  std::deque<FeederId> queue_;
  std::map<FeederId, wire::ModelRequest> requests_;
  std::uint64_t miss_count_ = 0;
};

}  // namespace zomara
