#include <atomic>
#include <future>

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "store/etcd/methods.hpp"
#include "store/etcd/transaction_codec.hpp"
#include "store/interface/memory_store.hpp"
#include "store/interface/validation.hpp"
#include "store/supervisor/status_server.hpp"
#include "store/supervisor/store_cluster.hpp"

namespace zomara {
namespace {

const StoreRequest put_request{.puts = {{"key", "value"}}};
const StoreRequest read_request{.reads = {{"key"}}};

StoreRequest draw_request(Random& random) {
  const auto draw_key = [&] { return std::string(1, 'a' + random.draw_index(6)); };
  const auto draw_value = [&] { return std::string(random.draw_index(2), '\xff'); };
  const auto draw_range = [&] {
    return KeyRange{draw_key(), random.draw_bernoulli(0.5) ? draw_key() : "",
                    static_cast<std::uint32_t>(random.draw_index(3))};
  };
  StoreRequest request{random()};
  while (random.draw_bernoulli(0.4)) {
    request.comparisons.push_back(
        {draw_key(), random.draw_bernoulli(0.6) ? std::optional(draw_value()) : std::nullopt});
  }
  while (random.draw_bernoulli(0.3)) {
    request.deletes.push_back(draw_range());
  }
  while (random.draw_bernoulli(0.5)) {
    request.puts.push_back({draw_key(), draw_value()});
  }
  while (random.draw_bernoulli(0.6)) {
    request.reads.push_back(draw_range());
  }
  return request;
}

std::string format_response(const StoreResponse& response) {
  std::string text = std::to_string(response.id) + ' ' + std::to_string(to_index(response.status));
  for (const auto& entries : response.reads) {
    text += " |";
    for (const auto& [key, value] : entries) {
      text.append(" ").append(key).append("=").append(value);
    }
  }
  return text;
}

class ClientRealTime : public testing::Test {
 protected:
  ClientRealTime() { cluster.start_all_members(); }

  StoreCluster cluster;
};

TEST_F(ClientRealTime, EtcdAgreesWithMemoryStore) {
  RpcClient rpc(cluster.get_config(0), StorePort::client);
  MemoryStore model;
  Random random(1);
  for (int step = 0; step < 300; ++step) {
    const StoreRequest request = draw_request(random);
    if (find_request_error(request)) {
      continue;
    }
    const auto result = rpc.call_target(0, etcd::txn_method, encode_transaction(request), 10s);
    ASSERT_TRUE(result.response) << result.error;
    ASSERT_EQ(format_response(decode_transaction(request.id, *result.response)),
              format_response(model.apply_request(request)));
  }
}

TEST_F(ClientRealTime, EtcdAcceptsLargestValidRequest) {
  StoreRequest request;
  for (std::size_t index = 0; index < max_transaction_operations; ++index) {
    request.comparisons.push_back({"absent"});
    request.puts.push_back({std::to_string(index), std::string(max_transaction_bytes / 128, 'x')});
  }
  while (find_request_error(request)) {
    request.puts[0].value.pop_back();
  }
  EXPECT_EQ(cluster.commit_request(request).status, StoreStatus::succeeded);
}

TEST_F(ClientRealTime, FailsOverFromPausedOrIsolatedLeader) {
  const std::uint32_t paused_index = cluster.wait_for_leader();
  cluster.get_process(paused_index).signal_group(SIGSTOP);
  EXPECT_EQ(cluster.commit_request(put_request).status, StoreStatus::succeeded);
  cluster.get_process(paused_index).signal_group(SIGCONT);

  for (const Isolation isolation : {Isolation{true, false}, Isolation{false, true}}) {
    cluster.start_all_members();
    const std::uint32_t isolated_index = cluster.wait_for_leader();
    cluster.set_isolation({Role::store, isolated_index}, isolation);
    EXPECT_EQ(cluster.commit_request(read_request).reads.at(0).size(), 1);
    EXPECT_NE(cluster.wait_for_leader(), isolated_index);
    cluster.set_isolation({Role::store, isolated_index}, {});
  }
}

TEST_F(ClientRealTime, RequestToPausedMembersEndsAtItsOwnTimeoutAndKeepsTheConnection) {
  const auto signal_members = [&](int signal_number) {
    for (std::uint32_t index = 0; index < 3; ++index) {
      cluster.get_process(index).signal_group(signal_number);
    }
  };
  cluster.commit_request(put_request);
  signal_members(SIGSTOP);

  StoreRequest request = put_request;
  request.timeout = max_store_timeout;
  const auto long_status = std::make_shared<std::promise<StoreStatus>>();
  std::future<StoreStatus> long_result = long_status->get_future();
  cluster.get_client().send_request(request, [long_status](const StoreResponse& response) {
    long_status->set_value(response.status);
  });
  request.timeout = 200ms;
  // SIGSTOP is asynchronous, so a first request can still succeed.
  while (send_and_wait(cluster.get_client(), request).status == StoreStatus::succeeded) {
  }
  signal_members(SIGCONT);

  // A keepalive timeout would have ended both requests.
  EXPECT_EQ(long_result.get(), StoreStatus::succeeded);
}

TEST_F(ClientRealTime, IsolatedClientLosesRequestsOrResponses) {
  cluster.commit_request(read_request);
  cluster.set_isolation(StoreCluster::client_id, {.is_outbound_blocked = true});
  EXPECT_EQ(send_and_wait(cluster.get_client(), put_request).status, StoreStatus::unavailable);
  cluster.set_isolation(StoreCluster::client_id, {});
  EXPECT_TRUE(cluster.commit_request(read_request).reads.at(0).empty());

  cluster.set_isolation(StoreCluster::client_id, {.is_inbound_blocked = true});
  EXPECT_EQ(send_and_wait(cluster.get_client(), put_request).status, StoreStatus::unavailable);
  cluster.set_isolation(StoreCluster::client_id, {});
  EXPECT_EQ(cluster.commit_request(read_request).reads.at(0).size(), 1);
}

TEST_F(ClientRealTime, CertificateOfAnotherDeploymentIsRefused) {
  const StoreCluster other_cluster;
  NodeConfig foreign = cluster.get_config(0);
  foreign.tls = other_cluster.get_config(0).tls;
  foreign.tls->authority = cluster.get_config(0).tls->authority;
  const auto expect_own_certificate_only = [&](StorePort port, auto method) {
    EXPECT_TRUE(RpcClient(cluster.get_config(0), port).call_target(0, method, {}, 10s).response);
    EXPECT_FALSE(RpcClient(foreign, port).call_target(0, method, {}, 10s).response);
  };
  expect_own_certificate_only(StorePort::client, etcd::txn_method);
  expect_own_certificate_only(StorePort::membership, etcd::txn_method);
  expect_own_certificate_only(StorePort::supervisor, member_status_method);
}

TEST(ClientWithoutServersRealTime, AnswersEveryRequestOnce) {
  const StoreCluster cluster;
  std::vector<std::atomic<int>> response_counts(2000);
  {
    EtcdClient client(cluster.get_config(0));
    EXPECT_EQ(send_and_wait(client, put_request).status, StoreStatus::unavailable);
    for (std::uint64_t id = 0; id < response_counts.size(); ++id) {
      client.send_request({id},
                          [&](const StoreResponse& response) { ++response_counts[response.id]; });
    }
    EXPECT_GT(client.get_dropped_count(), 0);
  }
  EXPECT_EQ(std::count(response_counts.begin(), response_counts.end(), 1), response_counts.size());
}

}  // namespace
}  // namespace zomara
