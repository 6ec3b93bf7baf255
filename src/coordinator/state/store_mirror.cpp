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

/// Every request reads the head and the loss mark first.
constexpr std::size_t first_page_index = 2;

StoreRequest make_head_read() { return {.reads = {{std::string(head_key)}, {loss_mark_key}}}; }

std::string get_loss_mark(const StoreResponse& response) {
  return response.reads.at(1).empty() ? "" : response.reads[1].front().value;
}

std::string get_end_key(Stream stream) {
  return get_record_key(stream, std::numeric_limits<std::uint64_t>::max());
}

std::string get_part_key(const std::string& record_key, std::size_t part_index) {
  return fmt::format("{}/{:06}", record_key, part_index);
}

/// Its empty value follows the parts of a record.
std::string get_terminator_key(const std::string& record_key) { return record_key + "/end"; }

/// Moves the values that exceed one transaction into `write.part_requests`. They lie past the end
/// of their stream until the head changes, so the write stays atomic.
void split_large_puts(PreparedWrite& write) {
  std::size_t size_bytes = 0;
  for (KeyValue& put : write.request.puts) {
    if (size_bytes + put.value.size() <= max_part_bytes) {
      size_bytes += put.value.size();
      continue;
    }
    for (std::size_t index = 0; index * max_part_bytes < put.value.size(); ++index) {
      write.part_requests.push_back(
          {.comparisons = write.request.comparisons,
           .puts = {{get_part_key(put.key, index),
                     put.value.substr(index * max_part_bytes, max_part_bytes)}},
           .reads = write.request.reads});
    }
    put = {get_terminator_key(put.key), ""};
  }
}

}  // namespace

StoreRequest StoreMirror::make_read() const {
  StoreRequest request = make_head_read();
  for (std::size_t index = 0; index < stream_count; ++index) {
    const auto stream = to_id<Stream>(index);
    const std::string key = get_record_key(stream, next_indexes_[index]);
    request.reads.push_back(
        {part_counts_[index] == 0 ? key : get_part_key(key, part_counts_[index]),
         get_end_key(stream),
         static_cast<std::uint32_t>(get_page_size(stream, grid_->feeders.size()))});
  }
  return request;
}

void StoreMirror::apply_read(const StoreResponse& response) {
  const std::pair requested_position(next_indexes_, part_counts_);
  const std::vector<KeyValue>& head = response.reads.at(0);
  apply_head(head.empty() ? std::nullopt : std::optional(head.front().value),
             get_loss_mark(response));
  if (!error_.empty() || is_store_empty() ||
      requested_position != std::pair(next_indexes_, part_counts_)) {
    return;
  }
  for (std::size_t index = first_page_index; index < response.reads.size() && error_.empty();
       ++index) {
    apply_page(to_id<Stream>(index - first_page_index), response.reads[index]);
  }
  trim_streams();
}

void StoreMirror::apply_loss_mark(const StoreResponse& response) {
  state_.loss_mark = get_loss_mark(response);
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

void StoreMirror::apply_head(const std::optional<std::string>& bytes,
                             const std::string& loss_mark) {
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
  bool is_rolled_back = head.cluster_id() != head_.cluster_id() ||
                        head.sequence() < head_.sequence() || loss_mark != state_.loss_mark;
  for (int index = 0; index < head.streams_size(); ++index) {
    is_rolled_back = is_rolled_back || head.streams(index).next() < next_indexes_[index];
  }
  if (is_rolled_back) {
    // A new loss mark raises the alarm by itself.
    const std::uint64_t lost_version =
        loss_mark == state_.loss_mark ? state_.tables.get_newest_version() : 0;
    const std::uint64_t previous_version = lost_version_;
    *this = StoreMirror(*grid_);
    lost_version_ = std::max(previous_version, lost_version);
  }
  head_ = std::move(head);
  head_bytes_ = bytes;
  state_.loss_mark = loss_mark;
}

void StoreMirror::apply_page(Stream stream, const std::vector<KeyValue>& page) {
  const stored::StreamRange& range = head_.streams(to_index(stream));
  std::uint64_t& next_index = next_indexes_[to_index(stream)];
  if (next_index < range.first()) {
    state_.trim_stream(stream, 0);
    next_index = range.first();
    part_counts_[to_index(stream)] = 0;
    partial_records_[to_index(stream)].clear();
  }
  bool is_intact = !page.empty() || next_index == range.next();
  for (auto entry = page.begin(); is_intact && entry != page.end(); ++entry) {
    if (next_index == range.next()) {
      // Only the parts of an uncommitted record may follow, and their keys are longer.
      is_intact = entry->key.size() > get_end_key(stream).size();
    } else {
      is_intact = apply_entry(stream, *entry);
    }
  }
  if (!is_intact) {
    error_ = fmt::format("{} is missing or corrupt; restore the store from a backup",
                         get_record_key(stream, next_index));
  }
}

bool StoreMirror::apply_entry(Stream stream, const KeyValue& entry) {
  std::size_t& part_count = part_counts_[to_index(stream)];
  std::string& parts = partial_records_[to_index(stream)];
  const std::string key = get_record_key(stream, next_indexes_[to_index(stream)]);
  if (entry.key == get_part_key(key, part_count)) {
    parts += entry.value;
    ++part_count;
    return true;
  }
  if (entry.key != (part_count == 0 ? key : get_terminator_key(key)) ||
      !state_.apply_record(stream, part_count == 0 ? entry.value : parts)) {
    return false;
  }
  part_count = 0;
  parts.clear();
  ++next_indexes_[to_index(stream)];
  return true;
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
  const stored::Head previous_head = head;
  std::vector<std::uint64_t> record_indexes;
  for (const auto& [stream, bytes, trimmed_count] : batch) {
    stored::StreamRange& range = *head.mutable_streams(to_index(stream));
    record_indexes.push_back(range.next());
    range.set_next(range.next() + 1);
    range.set_first(range.next() - std::min(get_retained_count(stream, grid_->feeders.size()),
                                            range.next() - range.first() - trimmed_count));
  }
  StoreRequest request = make_head_read();
  request.comparisons.push_back({std::string(head_key), head_bytes_});
  for (std::size_t index = 0; index < batch.size(); ++index) {
    // etcd rejects a transaction that puts a key and also deletes it.
    if (record_indexes[index] >= head.streams(to_index(batch[index].stream)).first()) {
      request.puts.push_back(
          {get_record_key(batch[index].stream, record_indexes[index]), batch[index].bytes});
    }
  }
  for (int index = 0; index < head.streams_size(); ++index) {
    const auto stream = to_id<Stream>(index);
    const stored::StreamRange& range = head.streams(index);
    if (const std::uint64_t first = previous_head.streams(index).first(); first < range.first()) {
      request.deletes.push_back(
          {get_record_key(stream, first), get_record_key(stream, range.first())});
    }
    if (head.term() != head_.term()) {
      // The previous leader may have left uncommitted parts or, if it ran an earlier release, the
      // checksums of records that it deleted.
      request.deletes.push_back({get_record_key(stream, 0), get_record_key(stream, range.first())});
      request.deletes.push_back({get_record_key(stream, range.next()), get_end_key(stream)});
    }
  }
  PreparedWrite write{std::move(batch), std::move(head), std::move(request)};
  split_large_puts(write);
  write.request.puts.push_back({std::string(head_key), write.head.SerializeAsString()});
  return write;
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
