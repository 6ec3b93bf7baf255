#include "concentrator/reports/model_cache.hpp"

#include <algorithm>
#include <utility>

namespace zomara {
namespace {

constexpr Duration request_interval = 50ms;

/// The leader may no longer hold a model that tables have stopped naming.
constexpr Duration fetch_timeout = 3s;

}  // namespace

void ShardModelCache::prefetch_model(MonotonicTime now, const std::string& hash,
                                     NodeId coordinator) {
  if (hash.size() != model_hash_size) {
    return;
  }
  auto item = entries_.find(hash);
  if (item == entries_.end()) {
    if (entries_.size() >= max_model_count_) {
      entries_.erase(std::min_element(entries_.begin(), entries_.end(),
                                      [](const auto& left, const auto& right) {
                                        return left.second.named_time < right.second.named_time;
                                      }));
    }
    item =
        entries_.emplace(hash, Entry{.assembler = ModelAssembler(hash), .next_request_time = now})
            .first;
  }
  item->second.source = coordinator;
  item->second.named_time = now;
  has_missing_model_ |= !item->second.model;
}

std::optional<std::string> ShardModelCache::add_chunk(const wire::ModelChunk& chunk) {
  const auto item = entries_.find(chunk.hash());
  if (item == entries_.end() || item->second.model) {
    return std::nullopt;
  }
  std::optional<std::string> content = item->second.assembler.add_chunk(chunk);
  if (content) {
    item->second.model.emplace(*content);
    for (const auto& [relay, request] : std::exchange(item->second.waiting_requests, {})) {
      if (!requests_.contains(relay)) {
        add_request(relay, request);
      }
    }
  } else if (item->second.assembler.is_end_of_answer(chunk)) {
    // A model that has begun comes first, so that its relays can begin too.
    item->second.next_request_time = {};
  }
  return content;
}

void ShardModelCache::add_request(FeederId relay, const wire::ModelRequest& request) {
  if (requests_.insert_or_assign(relay, request).second) {
    queue_.push_back(relay);
  }
}

void ShardModelCache::handle_timer(MonotonicTime now, Outbox& outbox) {
  if (has_missing_model_) {
    request_missing_model(now, outbox);
  }
  answer_requests(outbox);
}

void ShardModelCache::request_missing_model(MonotonicTime now, Outbox& outbox) {
  Entry* next = nullptr;
  for (auto& [hash, entry] : entries_) {
    if (!entry.model && now - entry.named_time < fetch_timeout &&
        (next == nullptr || entry.next_request_time < next->next_request_time)) {
      next = &entry;
    }
  }
  has_missing_model_ = next != nullptr;
  if (next != nullptr && now >= next->next_request_time) {
    next->next_request_time = now + request_interval;
    outbox.push_back({next->source, next->assembler.make_request()});
  }
}

void ShardModelCache::answer_requests(Outbox& outbox) {
  const std::size_t size_limit = outbox.size() + max_chunks_per_tick;
  for (; !queue_.empty() && outbox.size() < size_limit; queue_.pop_front()) {
    const auto request = requests_.extract(queue_.front());
    const auto item = entries_.find(request.mapped().hash());
    if (item != entries_.end() && item->second.model) {
      item->second.model->answer_request(to_node(request.key()), request.mapped(), outbox);
      continue;
    }
    ++miss_count_;
    if (item != entries_.end()) {
      item->second.waiting_requests.insert_or_assign(request.key(), request.mapped());
    }
  }
}

}  // namespace zomara
