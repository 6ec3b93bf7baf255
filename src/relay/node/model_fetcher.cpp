#include "relay/node/model_fetcher.hpp"

namespace zomara {
namespace {

constexpr int max_unanswered_request_count = 2;

}  // namespace

void ModelFetcher::set_hash(const std::string& hash) {
  if (hash.size() == model_hash_size && hash != hash_) {
    hash_ = hash;
    assembler_.emplace(hash);
  }
}

void ModelFetcher::request_chunks(MonotonicTime now, const ConcentratorPair& concentrators,
                                  Outbox& outbox) {
  if (!assembler_ || now < next_request_time_) {
    return;
  }
  if (unanswered_request_count_ == max_unanswered_request_count) {
    source_index_ = (source_index_ + 1) % concentrators.size();
    unanswered_request_count_ = 0;
  }
  ++unanswered_request_count_;
  next_request_time_ = now + request_interval;
  outbox.push_back({concentrators[source_index_], assembler_->make_request()});
}

std::optional<std::string> ModelFetcher::add_chunk(const wire::ModelChunk& chunk) {
  if (!assembler_) {
    return std::nullopt;
  }
  unanswered_request_count_ = 0;
  std::optional<std::string> content = assembler_->add_chunk(chunk);
  if (content) {
    assembler_.reset();
  }
  return content;
}

}  // namespace zomara
