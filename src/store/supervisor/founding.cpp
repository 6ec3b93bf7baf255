#include "store/supervisor/founding.hpp"

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "store/etcd/transaction_codec.hpp"
#include "store/supervisor/replica_replay.hpp"

namespace zomara {
namespace {

constexpr Duration founding_timeout = 60s;
constexpr Duration defragmentation_timeout = 10s;
constexpr Duration exit_delay = 100ms;

void start_single_voter(LocalMember& member, const std::filesystem::path& directory,
                        const std::string& mode_flag) {
  member.network.restrict_peers(std::nullopt);
  member.start_etcd(make_identity_flags(member.get_index(), directory), mode_flag);
  member.wait_until("founding a cluster", founding_timeout,
                    [&] { return is_leader(member.query_etcd_status()); });
}

template <typename Request, typename Response>
Response call_local_etcd(LocalMember& member, RpcMethod<Request, Response> method,
                         const Request& request = {}) {
  std::optional<Response> response;
  member.wait_until(method.path, founding_timeout, [&] {
    response = member.local_etcd.call_target(0, method, request, max_store_timeout).response;
    return response.has_value();
  });
  return std::move(*response);
}

/// The data may be from a time when the member had another index.
void update_peer_url(LocalMember& member) {
  const std::string url = get_peer_url(member.get_index());
  const etcd::MemberListResponse list = call_local_etcd(member, etcd::member_list_method);
  if (list.members_size() == 1 && list.members(0).peer_urls(0) != url) {
    etcd::MemberUpdateRequest request;
    request.set_id(list.members(0).id());
    request.add_peer_urls(url);
    call_local_etcd(member, etcd::member_update_method, request);
  }
}

void verify_served_data(LocalMember& member, std::int64_t revision, std::uint64_t expected_digest) {
  StoreContent content;
  try {
    content = member.verify_content();
  } catch (const InputError& error) {
    member.sleep_while_running(exit_delay);  // Throws if etcd has failed, or was killed.
    throw MemberInterruption(error.what());
  }
  if (get_state_digest(compute_content_digest(content), revision) != expected_digest) {
    throw DamagedData("etcd serves other data than this member's files held");
  }
}

/// A backup or a disk keeps etcd's NOSPACE alarm, which refuses every put. Automatic compaction
/// frees the pages of deleted values after 10 s, and defragmentation then shrinks the file.
void release_space(LocalMember& member) {
  const etcd::StatusResponse status = member.query_etcd_status();
  if (!has_space_alarm(status)) {
    return;
  }
  if (status.database_bytes() < max_bytes_to_clear_alarm) {
    member.clear_space_alarm(status);
  } else if (needs_defragmentation(status)) {
    member.local_etcd.call_target(0, etcd::defragment_method, {}, defragmentation_timeout);
  }
}

void write_loss_mark(LocalMember& member, const std::string& mark) {
  const etcd::TxnRequest request = encode_transaction({.puts = {{loss_mark_key, mark}}});
  member.wait_until("writing the loss mark", founding_timeout, [&] {
    release_space(member);
    return member.local_etcd.call_target(0, etcd::txn_method, request, max_store_timeout)
        .response.has_value();
  });
}

}  // namespace

void found_cluster(LocalMember& member, const std::optional<RaftLogTail>& tail,
                   const StartDecision& decision, std::uint64_t expected_digest) {
  DiskState state = member.disk.get_state();
  state.has_unmarked_loss |= decision.accepts_data_loss || decision.marks_data_loss;
  state.history = decision.history;
  // Once sealed, this log outranks the lost ones, even if the member crashes before the mark.
  member.save_disk_state(state);
  if (tail) {
    correct_applied_index(member.disk.get_replica_directory());
    seal_raft_log(*tail, decision.term);
    start_single_voter(member, member.disk.get_replica_directory(), "--force-new-cluster");
  } else {
    start_single_voter(member, member.disk.prepare_replacement(), "--initial-cluster-state=new");
  }
  // Even an empty transaction waits until the whole log is applied.
  const std::int64_t revision =
      call_local_etcd(member, etcd::txn_method, encode_transaction({})).header().revision();
  if (tail) {
    verify_served_data(member, revision, expected_digest);
  }
  if (state.has_unmarked_loss) {
    write_loss_mark(member, fmt::format("{}/{}", decision.term, draw_random_id()));
  }
  update_peer_url(member);
  DiskState founded = member.make_replica_state(decision.history);
  // Until a majority has joined, the restore must still outrank the logs of absent ones.
  if (decision.history.pending.contains(state.restore_id)) {
    founded.content = DiskContent::restored;
    founded.restore_id = state.restore_id;
  }
  if (tail) {
    member.save_disk_state(founded);
    spdlog::info("cold start from term {}, index {}", tail->last_term, tail->last_index);
  } else {
    member.commit_replacement(founded);
    spdlog::info("created an empty store");
  }
}

}  // namespace zomara
