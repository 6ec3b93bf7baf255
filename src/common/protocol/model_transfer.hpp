#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/protocol/outbox.hpp"

namespace zomara {

inline constexpr std::size_t model_hash_size = 20;
/// The value of `TableSlice.model_hash` until the leader has built models. A relay keeps its own.
inline constexpr const char* pending_model_hash = "pending";
/// A round waits for at most one chunk, which takes 20 ms on a link of 256 kbit/s.
inline constexpr std::size_t model_chunk_size = 560;
/// The largest model has about 110 KB, and 400 KB in its plain encoding.
inline constexpr std::size_t max_model_chunk_count = 1024;
inline constexpr std::size_t max_model_size = max_model_chunk_count * model_chunk_size;

/// One request is answered with at most this many chunks, which fit a default socket buffer.
inline constexpr std::size_t max_chunks_per_request = 64;

/// The sending side: a response model split into `ModelChunk` messages that requests share.
class ChunkedModel {
 public:
  explicit ChunkedModel(std::string_view content);

  /// `hash_content(content)`: the value of `TableSlice.model_hash`.
  const std::string& get_hash() const { return hash_; }

  void answer_request(NodeId requester, const wire::ModelRequest& request, Outbox& outbox) const;

 private:
  std::string hash_;
  std::vector<std::shared_ptr<const wire::Message>> chunks_;
};

/// The receiving side: collects the chunks of the model with one hash.
class ModelAssembler {
 public:
  explicit ModelAssembler(std::string hash) : hash_(std::move(hash)) {}

  const std::string& get_hash() const { return hash_; }

  /// Returns a `ModelRequest` for the first chunks that are missing.
  std::shared_ptr<const wire::Message> make_request();

  /// Whether `chunk` is the last of the answer to the newest request.
  bool is_end_of_answer(const wire::ModelChunk& chunk) const;

  /// Returns the content when `chunk` completes it. Content with another hash is discarded, and
  /// the transfer restarts.
  std::optional<std::string> add_chunk(const wire::ModelChunk& chunk);

 private:
  std::string hash_;
  std::vector<std::string> chunks_;  ///< An empty string is a missing chunk.
  std::size_t last_requested_index_ = 0;
};

}  // namespace zomara
