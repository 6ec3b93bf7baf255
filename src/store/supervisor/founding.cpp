#include "store/supervisor/founding.hpp"

#include <spdlog/spdlog.h>

#include "store/etcd/transaction_codec.hpp"

namespace zomara {
namespace {

constexpr Duration founding_timeout = 60s;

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

}  // namespace

void found_cluster(LocalMember& member, const std::optional<RaftLogTail>& tail,
                   const StartDecision& decision) {
  DiskState state = member.disk.get_state();
  state.has_unmarked_loss |= decision.accepts_data_loss;
  // Once sealed, this log outranks the lost ones, even if the member crashes before the mark.
  member.disk.set_state(state);
  if (tail) {
    seal_raft_log(*tail, decision.term);
    start_single_voter(member, member.disk.get_replica_directory(), "--force-new-cluster");
  } else {
    start_single_voter(member, member.disk.prepare_replacement(), "--initial-cluster-state=new");
  }
  // Even an empty transaction waits until the whole log is applied.
  StoreRequest request;
  if (state.has_unmarked_loss) {
    request.puts.push_back({loss_mark_key, fmt::format("{}/{}", decision.term, get_clock_term())});
  }
  call_local_etcd(member, etcd::txn_method, encode_transaction(request));
  update_peer_url(member);
  if (tail) {
    member.verify_replica();
    member.disk.set_content(DiskContent::replica);
    spdlog::info("cold start from term {}, index {}", tail->last_term, tail->last_index);
  } else {
    member.disk.commit_replacement(DiskContent::replica);
    spdlog::info("created an empty store");
  }
}

}  // namespace zomara
