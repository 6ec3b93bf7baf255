#include "relay/node/model_fetcher.hpp"

#include <utility>

namespace zomara {
namespace {

constexpr int max_unanswered_request_count = 2;

}  // namespace

ModelFetcher::ModelFetcher(FeederId feeder, std::shared_ptr<HostModelCache> cache)
    : cache_(std::move(cache)),
      poll_phase_(cache_ ? to_index(feeder) * sample_period % cache_poll_period : Duration{}) {}

void ModelFetcher::set_hash(MonotonicTime now, const std::string& hash) {
  if (hash.size() != model_hash_size || hash == hash_) {
    return;
  }
  if (cache_ && !hash_.empty()) {
    cache_->remove_model(hash_);
  }
  hash_ = hash;
  assembler_.emplace(hash);
  start_time_ = now;
  next_poll_time_ = now + poll_phase_;
  has_claimed_ = false;
}

std::shared_ptr<const ResponseModel> ModelFetcher::poll_model(Now now,
                                                              const ConcentratorPair& concentrators,
                                                              Outbox& outbox) {
  if (!assembler_ || now.monotonic < next_poll_time_) {
    return nullptr;
  }
  if (std::shared_ptr<const ResponseModel> model = cache_ ? cache_->find_model(hash_) : nullptr) {
    assembler_.reset();
    return model;
  }
  const bool is_fetching = !cache_ || claim_transfer(now);
  next_poll_time_ = now.monotonic + (is_fetching ? request_interval : cache_poll_period);
  if (is_fetching) {
    request_chunks(concentrators, outbox);
  }
  return nullptr;
}

bool ModelFetcher::claim_transfer(Now now) {
  if (!has_claimed_ && now.grid < cache_->get_claim_expiry(hash_) &&
      now.monotonic - start_time_ < max_claim_wait) {
    return false;
  }
  if (!std::exchange(has_claimed_, true) || unanswered_request_count_ == 0) {
    cache_->set_claim_expiry(hash_, now.grid + claim_timeout);
  }
  return true;
}

void ModelFetcher::request_chunks(const ConcentratorPair& concentrators, Outbox& outbox) {
  if (unanswered_request_count_ == max_unanswered_request_count) {
    source_index_ = (source_index_ + 1) % concentrators.size();
    unanswered_request_count_ = 0;
  }
  ++unanswered_request_count_;
  answered_chunk_count_ = 0;
  outbox.push_back({concentrators[source_index_], assembler_->make_request()});
}

std::optional<std::string> ModelFetcher::add_chunk(const wire::ModelChunk& chunk) {
  if (!assembler_) {
    return std::nullopt;
  }
  unanswered_request_count_ = 0;
  // The concentrator limits the rate, so a whole answer permits the next request at once.
  if (++answered_chunk_count_ == max_chunks_per_request) {
    next_poll_time_ = start_time_;
  }
  std::optional<std::string> content = assembler_->add_chunk(chunk);
  if (content) {
    assembler_.reset();
  }
  if (content && cache_) {
    cache_->add_model(hash_, *content);
  }
  return content;
}

}  // namespace zomara
