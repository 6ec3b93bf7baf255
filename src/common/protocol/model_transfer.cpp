#include "common/protocol/model_transfer.hpp"

#include <algorithm>

#include "common/protocol/keys.hpp"

namespace zomara {

ChunkedModel::ChunkedModel(std::string_view content) : hash_(hash_content(content)) {
  const std::size_t chunk_count = (content.size() + model_chunk_size - 1) / model_chunk_size;
  for (std::size_t index = 0; index < chunk_count; ++index) {
    auto message = std::make_shared<wire::Message>();
    wire::ModelChunk& chunk = *message->mutable_model_chunk();
    chunk.set_hash(hash_);
    chunk.set_chunk_index(index);
    chunk.set_chunk_count(chunk_count);
    chunk.set_data(std::string(content.substr(index * model_chunk_size, model_chunk_size)));
    chunks_.push_back(std::move(message));
  }
}

void ChunkedModel::answer_request(NodeId requester, const wire::ModelRequest& request,
                                  Outbox& outbox) const {
  const auto& indexes = request.chunk_indexes();
  const std::size_t requested_count = indexes.empty() ? chunks_.size() : indexes.size();
  for (std::size_t item = 0; item < std::min(requested_count, max_chunks_per_request); ++item) {
    const std::size_t index = indexes.empty() ? item : indexes[static_cast<int>(item)];
    if (index < chunks_.size()) {
      outbox.push_back({requester, chunks_[index]});
    }
  }
}

std::shared_ptr<const wire::Message> ModelAssembler::make_request() {
  auto message = std::make_shared<wire::Message>();
  wire::ModelRequest& request = *message->mutable_model_request();
  request.set_hash(hash_);
  last_requested_index_ = max_chunks_per_request - 1;
  std::size_t missing_count = 0;
  for (std::size_t index = 0; index < chunks_.size(); ++index) {
    if (chunks_[index].empty() && missing_count++ < max_chunks_per_request) {
      request.add_chunk_indexes(index);
      last_requested_index_ = index;
    }
  }
  return message;
}

bool ModelAssembler::is_end_of_answer(const wire::ModelChunk& chunk) const {
  return chunk.hash() == hash_ &&
         chunk.chunk_index() ==
             std::min<std::size_t>(last_requested_index_, chunk.chunk_count() - 1);
}

std::optional<std::string> ModelAssembler::add_chunk(const wire::ModelChunk& chunk) {
  if (chunk.hash() != hash_ || chunk.chunk_count() > max_model_chunk_count ||
      chunk.chunk_index() >= chunk.chunk_count() || chunk.data().size() > max_message_size) {
    return std::nullopt;
  }
  chunks_.resize(chunk.chunk_count());
  chunks_[chunk.chunk_index()] = chunk.data();
  if (std::any_of(chunks_.begin(), chunks_.end(), [](const auto& data) { return data.empty(); })) {
    return std::nullopt;
  }
  std::string content;
  for (const std::string& data : chunks_) {
    content += data;
  }
  chunks_.clear();
  if (hash_content(content) != hash_) {
    return std::nullopt;
  }
  return content;
}

}  // namespace zomara
