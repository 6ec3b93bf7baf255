#include <gmock/gmock.h>

#include "common/http/client.hpp"
#include "store/etcd/methods.hpp"
#include "store/supervisor/etcd_command.hpp"
#include "store/supervisor/maintenance.hpp"
#include "store/supervisor/store_cluster.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

TEST(EtcdVersion, OnlyTestedReleaseSeriesAreAccepted) {
  for (const std::string version : {"3.4.23", "3.5.16", "3.5.21"}) {
    EXPECT_NO_THROW(check_etcd_version("etcd Version: " + version + "\nGo Version: go1.19.8\n"));
  }
  for (const std::string version : {"3.3.27", "3.4.9", "3.5.2", "3.6.20", "4.5.16", ""}) {
    EXPECT_INPUT_ERROR(check_etcd_version("etcd Version: " + version + "\n"), "3.5 from 3.5.16");
  }
}

TEST(StoreHealth, NeedsEveryMemberServingAndSettled) {
  MemberStatus member;
  member.set_phase(MemberStatus::VOTING);
  member.set_is_serving(true);
  ClusterView view{{member, member, member}};
  EXPECT_TRUE(assess_store_health(view).is_redundant);
  view.members[1]->set_has_recently_joined(true);
  EXPECT_THAT(assess_store_health(view),
              testing::FieldsAre(true, false, testing::HasSubstr("joined")));
  view.members[1].reset();
  EXPECT_THAT(assess_store_health(view),
              testing::FieldsAre(true, false, testing::HasSubstr("store:1  no answer")));
}

TEST(StoreCommand, EndsIfItsFileStopsGrowing) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory / "backup.part";
  EXPECT_INPUT_ERROR(run_command({"/bin/sh", "-c", R"(echo data > "$0"; sleep 30)", path},
                                 "the transfer", ProgressFile{path, 200ms}),
                     "the transfer wrote nothing for 0.2 s");
}

TEST(HealthRealTime, PeerPortsNeedAClientCertificate) {
  StoreCluster cluster;
  cluster.start_all_members();
  const NodeConfig& config = cluster.get_config(0);
  for (const StorePort port : {StorePort::peer, StorePort::local_peer}) {
    const auto get_status = [&](const std::optional<TlsFiles>& tls) {
      return send_http_request(config.self.get_endpoint(to_index(port)), tls,
                               {.target = "/version"}, 30s)
          .response.value_or(HttpResponse{0})
          .status;
    };
    EXPECT_EQ(get_status(config.tls), 200);
    EXPECT_EQ(get_status(TlsFiles{config.tls->authority}), 0);
    EXPECT_EQ(get_status(std::nullopt), 0);
  }
}

TEST(HealthRealTime, SpaceAlarmIsReportedAndEndsOnceThereIsSpace) {
  StoreCluster cluster;
  cluster.start_all_members();
  etcd::AlarmRequest request;
  request.set_action(etcd::AlarmRequest::ACTIVATE);
  request.set_member_id(1);
  request.set_alarm(etcd::NOSPACE);
  ASSERT_TRUE(RpcClient(cluster.get_config(0), StorePort::client)
                  .call_target(0, etcd::alarm_method, request, 30s)
                  .response);
  wait_until("the client's status", [&] {
    const auto status = cluster.get_client().get_member_statuses().at(0);
    return status && has_space_alarm(*status);
  });
  wait_until("a failing status",
             [&] { return !query_store_health(cluster.get_config(0)).is_serving; });
  EXPECT_NE(cluster.commit_request({.puts = {{"key", "value"}}}).status, StoreStatus::unavailable);
}

}  // namespace
}  // namespace zomara
