#include "store/supervisor/early_election.hpp"

#include <spdlog/spdlog.h>

#include "common/http/client.hpp"
#include "store/supervisor/wal.pb.h"

namespace zomara {
namespace {

/// Covers a TLS handshake, a vote and two syncs.
constexpr Duration turn_duration = 60ms;

/// The format is that of `pipelineHandler` in etcd's rafthttp/http.go. etcd ignores the message if
/// its term has changed since `status`.
HttpRequest make_timeout_request(const etcd::StatusResponse& status, std::uint64_t leader_id) {
  wal::RaftMessage message;
  message.set_type(wal::RaftMessage::TIMEOUT_NOW);
  message.set_to(status.header().member_id());
  message.set_from(leader_id);
  message.set_term(status.term());
  return {.method = "POST",
          .target = "/raft",
          .body = message.SerializeAsString(),
          .headers = {{"Content-Type", "application/protobuf"},
                      {"X-Server-Version", status.version()},
                      {"X-Etcd-Cluster-ID", fmt::format("{:x}", status.header().cluster_id())}}};
}

}  // namespace

void replace_exited_leader(LocalMember& member, std::uint32_t leader_index,
                           std::uint64_t leader_id) {
  const std::uint32_t turn = member.get_index() - (member.get_index() > leader_index ? 1 : 0);
  member.sleep_while_running(turn * turn_duration);
  const etcd::StatusResponse status = member.query_etcd_status();
  const bool has_new_leader = has_leader(status) && status.leader_id() != leader_id;
  // On this path etcd 3.4 omits its check for a committed membership change that is not applied.
  if (!status.has_header() || has_new_leader || status.applied_index() < status.commit_index()) {
    return;
  }
  const HttpResult result = send_http_request(
      member.config.self.get_endpoint(to_index(StorePort::peer)), member.config.tls,
      make_timeout_request(status, leader_id), member_status_timeout);
  spdlog::info("the leader store:{} exited; requested an election: {}", leader_index,
               result.response ? fmt::format("status {}", result.response->status) : result.error);
}

}  // namespace zomara
