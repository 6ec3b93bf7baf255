#include "sim/study/virtual_relay.hpp"

#include "sim/baselines/rocof_scheme.hpp"

namespace zomara {

VirtualRelay::VirtualRelay(Environment& environment, RelayConfig config,
                           const RelayServices& services, VirtualGateways& gateways)
    : VirtualNode(environment, to_node(config.feeder)),
      gateways_(gateways),
      config_(std::move(config)),
      services_(services) {}

void VirtualRelay::restore_disk(RestartDisk disk) {
  if (disk != RestartDisk::keep) {
    disk_ = disk == RestartDisk::old ? disk_snapshot_ : DiskContents();
  }
}

std::optional<std::uint32_t> VirtualRelay::find_shared_host() const {
  return to_index(config_.substation_feeders.front());
}

void VirtualRelay::start_process() {
  has_stale_sample_ = false;
  RelayServices services = services_;
  services.get_watchdog_time = [this](FeederId feeder) {
    return environment_.watchdog_times[to_index(feeder)];
  };
  relay_.emplace(config_, std::move(services), to_relay_boot_id(get_random(StreamKind::process)()),
                 disk_);
  if (config_.options.has_backup_trip()) {
    const Feeder& feeder = (*environment_.scenario.grid)[config_.feeder];
    auto& layout = environment_.station_buses[feeder.substation];
    layout = layout ? layout : allocate_station_bus();
    station_bus_ = std::make_unique<StationBus>(layout, feeder.breaker_index,
                                                config_.substation_feeders.size());
  }
}

void VirtualRelay::receive_sample(const Sample& sample) {
  if (is_running()) {
    if (station_bus_ && station_bus_->has_messages()) {
      receive_station_messages();
    }
    relay_->handle_sample(get_now(), sample, output_);
    perform_output();
  } else if (is_started() && !has_stale_sample_) {
    queue_stale_sample(sample);
  }
}

/// A process that is paused after reading a sample handles it when it resumes.
void VirtualRelay::queue_stale_sample(const Sample& sample) {
  has_stale_sample_ = true;
  run_task(get_generation(),
           [this, stale_sample = sample,
            breakers = std::vector(sample.breakers.begin(), sample.breakers.end())]() mutable {
             has_stale_sample_ = false;
             stale_sample.breakers = breakers;
             receive_sample(stale_sample);
           });
}

void VirtualRelay::handle_message(NodeId sender, const wire::Message& message) {
  relay_->handle_message(get_now(), sender, message, output_);
  if (output_.station_key) {
    station_bus_->publish_message(get_now().grid, *output_.station_key, message,
                                  !get_condition().is_outbound_lost);
  }
  perform_output();
}

void VirtualRelay::receive_station_messages() {
  station_bus_->receive_messages(get_now().grid, [this](std::uint32_t topic, const auto& message) {
    if (!get_condition().is_inbound_lost) {
      relay_->handle_station_message(get_now(), topic, message, output_);
      perform_output();
    }
  });
}

void VirtualRelay::perform_output() {
  if (!output_.messages.empty() && !get_condition().is_outbound_lost) {
    gateways_.filter_messages(config_.feeder, output_.messages);
    send_messages(output_.messages);
  }
  if (output_.command) {
    // A crash or a pause can fall between the decision and the command.
    run_after(breaker_command_latency.draw_latency(get_random(StreamKind::breaker_command)),
              [this, command = *output_.command] {
                environment_.plant.command_breaker(get_now().grid, command);
              });
  }
  if (output_.resets_watchdog) {
    environment_.watchdog_times[to_index(config_.feeder)] = get_now().grid;
  }
  if (!output_.backup_commands.empty()) {
    run_after(breaker_command_latency.draw_latency(get_random(StreamKind::breaker_command)),
              [this, commands = output_.backup_commands] {
                const GridTime now = get_now().grid;
                for (const BackupCommand& backup : commands) {
                  if (const auto command = environment_.trip_voter.add_command(
                          now, backup, environment_.watchdog_times[to_index(backup.feeder)])) {
                    environment_.plant.command_breaker(now, *command);
                  }
                }
              });
  }
  if (output_.report && !get_condition().is_outbound_lost) {
    gateways_.add_report(output_.report->destination, output_.report->report);
  }
  if (output_.write) {
    run_after(disk_sync_latency.draw_latency(get_random(StreamKind::disk)),
              [this, write = std::move(*output_.write)] {
                apply_write(write, disk_);
                relay_->handle_write_completion(get_now(), true, output_);
                perform_output();
              });
  }
  output_.clear();
}

RelayServices make_study_relay_services(ParsedModels& models) {
  const auto verify = [](SignatureKind kind, std::string_view payload, std::string_view signature,
                         std::uint32_t coordinator_index) {
    return signature == make_study_signature(kind, payload, coordinator_index);
  };
  const auto parse = [&models](const std::string& hash, std::string_view content) {
    return models.parse_model(hash, content);
  };
  return {verify, parse, std::make_shared<VirtualModelCache>(models), make_rocof_scheme};
}

}  // namespace zomara
