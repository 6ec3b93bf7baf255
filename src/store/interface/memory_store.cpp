#include "store/interface/memory_store.hpp"

#include <algorithm>
#include <stdexcept>

#include "store/interface/validation.hpp"

namespace zomara {
namespace {

using Entries = MemoryStore::Entries;

std::pair<Entries::const_iterator, Entries::const_iterator> find_range(const Entries& entries,
                                                                       const KeyRange& range) {
  if (range.end.empty()) {
    return entries.equal_range(range.begin);
  }
  return {entries.lower_bound(range.begin), entries.lower_bound(std::max(range.begin, range.end))};
}

bool evaluate_comparison(const Entries& entries, const Comparison& comparison) {
  const auto entry = entries.find(comparison.key);
  return entry == entries.end() ? !comparison.expected_value
                                : comparison.expected_value == entry->second;
}

std::vector<KeyValue> read_range(const Entries& entries, const KeyRange& range) {
  std::vector<KeyValue> result;
  auto [entry, end] = find_range(entries, range);
  for (; entry != end && (range.limit == 0 || result.size() < range.limit); ++entry) {
    result.push_back({entry->first, entry->second});
  }
  return result;
}

}  // namespace

StoreResponse MemoryStore::apply_request(const StoreRequest& request) {
  if (const auto error = find_request_error(request)) {
    throw std::invalid_argument("invalid store request: " + *error);
  }
  StoreResponse response{request.id, StoreStatus::comparison_failed};
  if (std::all_of(request.comparisons.begin(), request.comparisons.end(),
                  [&](const Comparison& item) { return evaluate_comparison(entries_, item); })) {
    response.status = StoreStatus::succeeded;
    for (const KeyRange& range : request.deletes) {
      const auto [begin, end] = find_range(entries_, range);
      entries_.erase(begin, end);
    }
    for (const auto& [key, value] : request.puts) {
      entries_[key] = value;
    }
  }
  for (const KeyRange& range : request.reads) {
    response.reads.push_back(read_range(entries_, range));
  }
  return response;
}

std::size_t MemoryStore::get_size_bytes() const {
  std::size_t size_bytes = 0;
  for (const auto& [key, value] : entries_) {
    size_bytes += key.size() + value.size();
  }
  return size_bytes;
}

}  // namespace zomara
