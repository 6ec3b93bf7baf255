#include "store/supervisor/store_cluster.hpp"

#include <future>
#include <thread>

#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "ops/deployment/certificate_authority.hpp"
#include "ops/deployment/local_host.hpp"
#include "store/etcd/bootstrap.hpp"
#include "store/etcd/endpoints.hpp"

namespace zomara {

namespace fs = std::filesystem;

void wait_until(const std::string& goal, const std::function<bool()>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!is_done()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error("timeout while waiting for " + goal);
    }
    std::this_thread::sleep_for(10ms);
  }
}

StoreResponse send_and_wait(EtcdClient& client, const StoreRequest& request) {
  const auto promise = std::make_shared<std::promise<StoreResponse>>();
  client.send_request(
      request, [promise](StoreResponse response) { promise->set_value(std::move(response)); });
  return promise->get_future().get();
}

StoreCluster::StoreCluster(std::uint32_t member_count)
    : links_(directory_.get_path()), processes_(member_count) {
  const HostPlan host{.address = draw_loopback_address()};
  NodeConfig config{
      .server_counts = {.store_count = member_count},
      .runtime_directory = directory_.get_path(),
      .has_fault_injection = true,
      .tls = TlsFiles{get_path("authority", 0), get_path("certificate", 0), get_path("key", 0)}};
  const CertificateAuthority authority;
  write_file(config.tls->authority, authority.get_certificate_pem());
  authority.issue_certificate("test", host, *config.tls);
  for (std::uint32_t index = 0; index < member_count; ++index) {
    const std::uint16_t first_port = host.first_port + 1000 + index * server_port_count;
    config.peers.push_back(
        {.id = {Role::store, index}, .address = host.address, .first_port = first_port});
  }
  for (std::uint32_t index = 0; index < member_count; ++index) {
    config.self = config.peers[index];
    config.data_directory = get_path("data", index);
    bootstrap_store_member(config.data_directory);
    save_node_config(config, get_path("node", index));
    configs_.push_back(config);
  }
  config.self = {client_id};
  client_.emplace(config);
}

void StoreCluster::start_member(std::uint32_t index) {
  if (!processes_[index]) {
    processes_[index].emplace(
        std::vector<std::string>{ZOMARA_BINARY_DIRECTORY "/zomara-store", get_path("node", index)});
  }
}

void StoreCluster::start_all_members() {
  for (std::uint32_t index = 0; index < get_member_count(); ++index) {
    start_member(index);
  }
  wait_until("all members", [&] { return client_->count_serving_members() == get_member_count(); });
}

void StoreCluster::kill_all_members() {
  for (const auto& process : processes_) {
    if (process) {
      process->signal_group(SIGKILL);
    }
  }
  for (auto& process : processes_) {
    process.reset();
  }
}

void StoreCluster::save_disk(std::uint32_t index) {
  const auto signal_member = [&](int signal) {
    if (processes_[index]) {
      processes_[index]->signal_group(signal);
    }
  };
  signal_member(SIGSTOP);
  fs::copy(get_path("data", index), get_path("saved", index), fs::copy_options::recursive);
  signal_member(SIGCONT);
}

void StoreCluster::roll_back_disk(std::uint32_t index) {
  empty_disk(index);
  fs::copy(get_path("saved", index), get_path("data", index), fs::copy_options::recursive);
}

void StoreCluster::empty_disk(std::uint32_t index) { fs::remove_all(get_path("data", index)); }

void StoreCluster::copy_disks(const StoreCluster& source) {
  for (std::uint32_t index = 0; index < get_member_count(); ++index) {
    empty_disk(index);
    fs::copy(source.get_path("data", index), get_path("data", index), fs::copy_options::recursive);
  }
}

std::unique_ptr<HttpServer> StoreCluster::occupy_peer_port(std::uint32_t index) const {
  std::unique_ptr<HttpServer> server;
  wait_until("the killed etcd's port", [&] {
    try {
      server =
          std::make_unique<HttpServer>(get_local_peer_endpoint(configs_[index].self), std::nullopt,
                                       [](const HttpRequest&, const HttpResponder&) {});
    } catch (const InputError&) {
      return false;
    }
    return true;
  });
  return server;
}

std::uint32_t StoreCluster::wait_for_leader() {
  std::optional<std::uint32_t> index;
  wait_until("a leader", [&] { return (index = client_->find_leader_index()).has_value(); });
  return *index;
}

StoreResponse StoreCluster::commit_request(const StoreRequest& request) {
  StoreResponse response;
  wait_until("a response", [&] {
    response = send_and_wait(*client_, request);
    return response.status != StoreStatus::unavailable;
  });
  return response;
}

fs::path StoreCluster::get_path(const std::string& name, std::uint32_t index) const {
  return directory_.get_path() / (name + std::to_string(index));
}

}  // namespace zomara
