#include "relay/node/model_fetcher.hpp"

#include <algorithm>
#include <utility>

namespace zomara {

ModelFetcher::ModelFetcher(FeederId feeder, std::shared_ptr<HostModelCache> cache,
                           double link_kbit_s)
    : cache_(std::move(cache)),
      claim_wait_(from_seconds(to_seconds(max_claim_wait) *
                               (link_kbit_s > 0 ? std::max(1.0, 256 / link_kbit_s) : 1))),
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
  has_claimed_ = is_request_unanswered_ = false;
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
  next_poll_time_ = now.monotonic + (is_fetching ? request_timeout : cache_poll_period);
  if (is_fetching) {
    request_chunks(concentrators, outbox);
  }
  return nullptr;
}

bool ModelFetcher::claim_transfer(Now now) {
  if (!has_claimed_ && now.grid < cache_->get_claim_expiry(hash_) &&
      now.monotonic - start_time_ < claim_wait_) {
    return false;
  }
  if (!std::exchange(has_claimed_, true)) {
    renew_claim(now);
  }
  return true;
}

void ModelFetcher::renew_claim(Now now) {
  claim_expiry_ = now.grid + claim_timeout;
  cache_->set_claim_expiry(hash_, claim_expiry_);
}

void ModelFetcher::request_chunks(const ConcentratorPair& concentrators, Outbox& outbox) {
  if (std::exchange(is_request_unanswered_, true)) {
    source_index_ = (source_index_ + 1) % concentrators.size();
  }
  outbox.push_back({concentrators[source_index_], assembler_->make_request()});
}

std::optional<std::string> ModelFetcher::add_chunk(Now now, const wire::ModelChunk& chunk) {
  if (!assembler_ || chunk.hash() != hash_) {
    return std::nullopt;
  }
  is_request_unanswered_ = false;
  // The concentrator limits the rate, so the end of an answer permits the next request at once.
  next_poll_time_ = now.monotonic + (assembler_->is_end_of_answer(chunk) ? 0s : request_timeout);
  if (cache_ && now.grid + claim_timeout - claim_expiry_ >= claim_timeout / 4) {
    renew_claim(now);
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
