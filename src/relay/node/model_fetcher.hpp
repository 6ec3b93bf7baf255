#pragma once

#include <optional>
#include <string>

#include "common/protocol/model_transfer.hpp"
#include "common/protocol/routing.hpp"

namespace zomara {

/// Fetches the response model that the newest table names, from either concentrator.
class ModelFetcher {
 public:
  static constexpr Duration request_interval = 100ms;

  /// Starts a transfer, unless `hash` is empty or was the argument of the previous call.
  void set_hash(const std::string& hash);

  void request_chunks(MonotonicTime now, const ConcentratorPair& concentrators, Outbox& outbox);

  /// Returns the model's verified content when `chunk` completes it.
  std::optional<std::string> add_chunk(const wire::ModelChunk& chunk);

 private:
  std::optional<ModelAssembler> assembler_;
  MonotonicTime next_request_time_ = MonotonicTime::min();
  std::size_t source_index_ = 0;
  int unanswered_request_count_ = 0;
  std::string hash_;
};

}  // namespace zomara
