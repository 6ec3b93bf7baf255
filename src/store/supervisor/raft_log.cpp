#include "store/supervisor/raft_log.hpp"

#include <algorithm>
#include <fstream>
#include <vector>

#include "common/core/error.hpp"
#include "store/supervisor/wal_frame.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

/// Returns the last `max_count` segments, oldest first.
std::vector<fs::path> find_last_segments(const fs::path& wal_directory, std::size_t max_count) {
  std::vector<fs::path> segments;
  if (fs::exists(wal_directory)) {
    for (const auto& entry : fs::directory_iterator(wal_directory)) {
      if (entry.path().extension() == ".wal") {
        segments.push_back(entry.path());
      }
    }
  }
  std::sort(segments.begin(), segments.end());
  segments.erase(segments.begin(), segments.end() - std::min(segments.size(), max_count));
  return segments;
}

template <typename Message>
Message parse_message(const std::string& data) {
  Message message;
  message.ParseFromString(data);
  return message;
}

void apply_entry(const wal::Entry& entry, RaftLogTail& tail) {
  // An entry replaces those at and after its index, so the index may decrease.
  tail.last_term = entry.term();
  tail.last_index = entry.index();
  if (entry.type() == wal::Entry::MEMBERSHIP_CHANGE) {
    const auto change = parse_message<wal::MembershipChange>(entry.data());
    tail.has_own_removal |=
        change.type() == wal::MembershipChange::REMOVE && change.member_id() == tail.member_id;
  }
}

/// A local snapshot lies inside the log. One that the leader sent replaces the log.
void apply_snapshot(const wal::Snapshot& snapshot, RaftLogTail& tail) {
  if (std::pair(snapshot.term(), snapshot.index()) > std::pair(tail.last_term, tail.last_index)) {
    tail.last_term = snapshot.term();
    tail.last_index = snapshot.index();
  }
}

void apply_record(const wal::Record& record, RaftLogTail& tail) {
  switch (record.type()) {
    case wal::Record::METADATA:
      tail.member_id = parse_message<wal::Metadata>(record.data()).member_id();
      break;
    case wal::Record::ENTRY:
      apply_entry(parse_message<wal::Entry>(record.data()), tail);
      break;
    case wal::Record::SNAPSHOT:
      apply_snapshot(parse_message<wal::Snapshot>(record.data()), tail);
      break;
    case wal::Record::HARD_STATE:
      tail.term = std::max(tail.term, parse_message<wal::HardState>(record.data()).term());
      break;
    default:
      break;
  }
  tail.term = std::max(tail.term, tail.last_term);
}

void append_entry(wal::Entry entry, RaftLog& log) {
  while (!log.entries.empty() && log.entries.back().index() >= entry.index()) {
    log.entries.pop_back();
  }
  if (!log.entries.empty() && log.entries.back().index() + 1 != entry.index()) {
    log.entries.clear();
  }
  log.entries.push_back(std::move(entry));
}

/// `tail` includes `record`.
void collect_record(const wal::Record& record, const RaftLogTail& tail, RaftLog& log) {
  if (record.type() == wal::Record::ENTRY) {
    append_entry(parse_message<wal::Entry>(record.data()), log);
  } else if (record.type() == wal::Record::HARD_STATE) {
    const auto state = parse_message<wal::HardState>(record.data());
    log.commit_indexes[state.term()] = state.commit_index();
  } else if (record.type() == wal::Record::SNAPSHOT) {
    log.snapshot_index =
        std::max(log.snapshot_index, parse_message<wal::Snapshot>(record.data()).index());
    if (log.entries.empty() ? tail.last_index != 0
                            : log.entries.back().index() != tail.last_index ||
                                  log.entries.back().term() != tail.last_term) {
      log.entries.assign(1, {});
      log.entries.back().set_term(tail.last_term);
      log.entries.back().set_index(tail.last_index);
    }
  }
}

void read_segment(const fs::path& path, RaftLogTail& tail, RaftLog* log = nullptr) {
  std::ifstream segment(path, std::ios::binary);
  tail.segment = path;
  tail.end_offset = 0;
  while (const auto record = read_wal_frame(segment, tail.checksum)) {
    apply_record(*record, tail);
    tail.end_offset = segment.tellg();
    if (log != nullptr) {
      collect_record(*record, tail, *log);
    }
  }
  if (!segment.is_open() || segment.bad()) {
    throw InputError("{}: cannot read the log segment", path.string());
  }
}

/// etcd ignores this change if the member is a voter already.
wal::Entry make_promotion(std::uint64_t member_id, std::uint64_t term, std::uint64_t index) {
  wal::MembershipChange change;
  change.set_type(wal::MembershipChange::ADD_VOTER);
  change.set_member_id(member_id);
  change.set_context(fmt::format(R"({{"id":{},"isPromote":true}})", member_id));
  wal::Entry entry;
  entry.set_type(wal::Entry::MEMBERSHIP_CHANGE);
  entry.set_term(term);
  entry.set_index(index);
  entry.set_data(change.SerializeAsString());
  return entry;
}

}  // namespace

std::optional<RaftLogTail> read_raft_log_tail(const fs::path& directory) {
  RaftLogTail tail;
  // The newest segment may hold no entry yet.
  for (const fs::path& path : find_last_segments(get_wal_directory(directory), 2)) {
    read_segment(path, tail);
  }
  return tail.last_index == 0 ? std::nullopt : std::optional(tail);
}

RaftLog read_raft_log(const fs::path& directory) {
  RaftLogTail tail;
  RaftLog log;
  for (const fs::path& path : find_last_segments(get_wal_directory(directory), SIZE_MAX)) {
    read_segment(path, tail, &log);
  }
  return log;
}

etcd::RaftRequest parse_request(const wal::Entry& entry) {
  etcd::RaftRequest request;
  if (entry.type() != wal::Entry::NORMAL || !request.ParseFromString(entry.data()) ||
      !request.v2_request().empty()) {
    return {};
  }
  if (request.has_put()) {
    *request.mutable_txn()->add_success()->mutable_put() = request.put();
  } else if (request.has_delete_range()) {
    *request.mutable_txn()->add_success()->mutable_delete_range() = request.delete_range();
  }
  return request;
}

wal::Entry find_last_committed_write(const RaftLog& log) {
  const auto entry =
      std::find_if(log.entries.rbegin(), log.entries.rend(), [&](const wal::Entry& candidate) {
        const auto commit = log.commit_indexes.find(candidate.term());
        return commit != log.commit_indexes.end() && candidate.index() <= commit->second &&
               std::ranges::any_of(parse_request(candidate).txn().success(),
                                   &etcd::RequestOp::has_put);
      });
  return entry == log.entries.rend() ? wal::Entry() : *entry;
}

void seal_raft_log(const RaftLogTail& tail, std::uint64_t term) {
  const wal::Entry promotion = make_promotion(tail.member_id, term, tail.last_index + 1);
  wal::HardState state;
  state.set_term(term);
  state.set_commit_index(promotion.index());

  // No sync is needed: etcd appends to this segment and syncs it before it serves.
  fs::resize_file(tail.segment, tail.end_offset);
  std::ofstream segment(tail.segment, std::ios::binary | std::ios::app);
  std::uint32_t checksum = tail.checksum;
  segment << encode_wal_frame(wal::Record::ENTRY, promotion.SerializeAsString(), checksum);
  segment << encode_wal_frame(wal::Record::HARD_STATE, state.SerializeAsString(), checksum);
  if (!segment.flush()) {
    throw InputError("{}: cannot append to the log segment", tail.segment.string());
  }
}

}  // namespace zomara
