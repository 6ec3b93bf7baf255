#include "coordinator/state/store_mirror.hpp"

#include <algorithm>
#include <limits>

#include <fmt/core.h>

#include "common/protocol/keys.hpp"

namespace zomara {
namespace {

template <typename Item>
std::string hash_names(const std::vector<Item>& items, std::size_t count) {
  std::string names;
  for (std::size_t index = 0; index < count; ++index) {
    names += to_lower_case(items[index].name) + '\n';
  }
  return hash_content(names);
}

template <typename Item>
void update_names(const std::vector<Item>& items, stored::NameList& names) {
  if (names.count() != items.size()) {
    names.set_count(items.size());
    names.set_hash(hash_names(items, items.size()));
  }
}

/// Stored ids are row indexes, so they stay valid only while new rows are added at the end.
template <typename Item>
bool starts_with_names(const std::vector<Item>& items, const stored::NameList& names,
                       const stored::NameList& verified_names) {
  return (verified_names.count() != 0 && names.hash() == verified_names.hash()) ||
         (names.count() <= items.size() && hash_names(items, names.count()) == names.hash());
}

std::string describe_name_mismatch(std::string_view file_name, const stored::NameList& names) {
  return fmt::format(
      "the store was written for another {0}: its {1} names are not the first {1} rows of this "
      "{0}. Keep those rows in their order and add new rows at the end, or use an empty store",
      file_name, names.count());
}

/// A stream that the writer of `head` did not know is empty.
void add_missing_streams(stored::Head& head) {
  while (head.streams_size() < static_cast<int>(stream_count)) {
    head.add_streams();
  }
}

}  // namespace

StoreRequest StoreMirror::make_read() const {
  StoreRequest request;
  request.reads.push_back({std::string(head_key)});
  for (std::size_t index = 0; index < stream_count; ++index) {
    const auto stream = to_id<Stream>(index);
    request.reads.push_back(
        {get_record_key(stream, next_indexes_[index]),
         get_record_key(stream, std::numeric_limits<std::uint64_t>::max()),
         static_cast<std::uint32_t>(get_page_size(stream, grid_->feeders.size()))});
  }
  return request;
}

void StoreMirror::apply_read(const StoreResponse& response) {
  const auto requested_indexes = next_indexes_;
  const std::vector<KeyValue>& head = response.reads.at(0);
  apply_head(head.empty() ? std::nullopt : std::optional(head.front().value));
  if (!error_.empty() || is_store_empty() || requested_indexes != next_indexes_) {
    return;
  }
  for (std::size_t index = 1; index < response.reads.size() && error_.empty(); ++index) {
    apply_page(to_id<Stream>(index - 1), response.reads[index]);
  }
  trim_streams();
}

std::string StoreMirror::check_head(const stored::Head& head) const {
  if (head.format_version() != store_format_version) {
    return fmt::format("{} has format version {}, and this program reads only version {}", head_key,
                       head.format_version(), store_format_version);
  }
  if (head.streams_size() > static_cast<int>(stream_count)) {
    return fmt::format("{} lists {} streams, expected at most {}", head_key, head.streams_size(),
                       stream_count);
  }
  if (!starts_with_names(grid_->feeders, head.feeders(), head_.feeders())) {
    return describe_name_mismatch("feeders.csv", head.feeders());
  }
  if (!starts_with_names(grid_->units, head.units(), head_.units())) {
    return describe_name_mismatch("units.csv", head.units());
  }
  return {};
}

void StoreMirror::apply_head(const std::optional<std::string>& bytes) {
  stored::Head head;
  error_.clear();
  if (bytes) {
    error_ =
        head.ParseFromString(*bytes) ? check_head(head) : fmt::format("{} is corrupt", head_key);
    if (!error_.empty()) {
      return;
    }
    add_missing_streams(head);
  }
  // An operator replaced the store with an empty one or with a backup.
  bool is_rolled_back =
      head.cluster_id() != head_.cluster_id() || head.sequence() < head_.sequence();
  for (int index = 0; index < head.streams_size(); ++index) {
    is_rolled_back = is_rolled_back || head.streams(index).next() < next_indexes_[index];
  }
  if (is_rolled_back) {
    *this = StoreMirror(*grid_);
  }
  head_ = std::move(head);
  head_bytes_ = bytes;
}

void StoreMirror::apply_page(Stream stream, const std::vector<KeyValue>& page) {
  const stored::StreamRange& range = head_.streams(to_index(stream));
  std::uint64_t& next_index = next_indexes_[to_index(stream)];
  if (next_index < range.first()) {
    state_.trim_stream(stream, 0);
    next_index = range.first();
  }
  bool is_intact = !page.empty() || next_index == range.next();
  for (auto entry = page.begin(); is_intact && entry != page.end(); ++entry) {
    is_intact = next_index < range.next() && entry->key == get_record_key(stream, next_index) &&
                state_.apply_record(stream, entry->value);
    next_index += is_intact ? 1 : 0;
  }
  if (!is_intact) {
    error_ = fmt::format("{} is missing or corrupt; restore the store from a backup",
                         get_record_key(stream, next_index));
  }
}

void StoreMirror::trim_streams() {
  for (int index = 0; index < head_.streams_size(); ++index) {
    const std::uint64_t first_index = std::min(head_.streams(index).first(), next_indexes_[index]);
    state_.trim_stream(to_id<Stream>(index), next_indexes_[index] - first_index);
  }
}

PreparedWrite StoreMirror::prepare_write(stored::Head head, WriteBatch batch) const {
  head.set_format_version(store_format_version);
  head.set_sequence(head_.sequence() + 1);
  update_names(grid_->feeders, *head.mutable_feeders());
  update_names(grid_->units, *head.mutable_units());
  add_missing_streams(head);
  StoreRequest request;
  for (const auto& [stream, bytes, trimmed_count] : batch) {
    stored::StreamRange& range = *head.mutable_streams(to_index(stream));
    request.puts.push_back({get_record_key(stream, range.next()), bytes});
    range.set_next(range.next() + 1);
    const std::uint64_t retained_count = std::min(get_retained_count(stream, grid_->feeders.size()),
                                                  range.next() - range.first() - trimmed_count);
    if (range.next() - range.first() > retained_count) {
      request.deletes.push_back({get_record_key(stream, range.first()),
                                 get_record_key(stream, range.next() - retained_count)});
      range.set_first(range.next() - retained_count);
    }
  }
  request.comparisons.push_back({std::string(head_key), head_bytes_});
  request.puts.push_back({std::string(head_key), head.SerializeAsString()});
  request.reads.push_back({std::string(head_key)});
  return {std::move(batch), std::move(head), std::move(request)};
}

void StoreMirror::apply_write(const PreparedWrite& write) {
  for (const StreamRecord& record : write.batch) {
    state_.apply_record(record.stream, record.bytes);
    ++next_indexes_[to_index(record.stream)];
  }
  head_ = write.head;
  head_bytes_ = write.request.puts.back().value;
  trim_streams();
}

bool StoreMirror::is_caught_up() const {
  for (int index = 0; index < head_.streams_size(); ++index) {
    if (next_indexes_[index] != head_.streams(index).next()) {
      return false;
    }
  }
  return error_.empty();
}

}  // namespace zomara
