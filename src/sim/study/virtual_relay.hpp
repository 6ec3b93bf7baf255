#pragma once

#include <optional>

#include "relay/node/relay.hpp"
#include "sim/study/virtual_gateways.hpp"
#include "sim/study/virtual_model_cache.hpp"
#include "sim/study/virtual_node.hpp"

namespace zomara {

/// Drives a `Relay`. A write reaches the disk when its sync ends, so a crash drops unsynced ones.
class VirtualRelay : public VirtualNode {
 public:
  /// `services` and `gateways` must outlive the relay.
  VirtualRelay(Environment& environment, RelayConfig config, const RelayServices& services,
               VirtualGateways& gateways);

  void receive_sample(const Sample& sample);
  void snapshot_disk() override { disk_snapshot_ = disk_; }

 private:
  void restore_disk(RestartDisk disk) override;
  std::optional<std::uint32_t> find_shared_host() const override;
  void start_process() override;
  void handle_message(NodeId sender, const wire::Message& message) override;
  void queue_stale_sample(const Sample& sample);
  void receive_station_messages();
  void perform_output();

  VirtualGateways& gateways_;
  std::optional<Relay> relay_;
  std::unique_ptr<StationBus> station_bus_;
  RelayOutput output_;
  bool has_stale_sample_ = false;
  RelayConfig config_;
  const RelayServices& services_;
  DiskContents disk_;
  DiskContents disk_snapshot_;
};

/// Relays that share the result share one `HostModelCache`.
RelayServices make_study_relay_services(ParsedModels& models);

}  // namespace zomara
