#include "concentrator/reports/concentrator.hpp"

#include <map>

#include "common/core/prefetch.hpp"
#include "common/protocol/arena_message.hpp"
#include "common/protocol/meter_reading.hpp"
#include "common/protocol/routing.hpp"
#include "concentrator/reports/downlink_scheduler.hpp"
#include "concentrator/reports/log_forwarder.hpp"
#include "concentrator/reports/meter_statistics.hpp"
#include "concentrator/reports/model_cache.hpp"
#include "concentrator/reports/monitor_runner.hpp"
#include "concentrator/reports/sensor_comparison.hpp"
#include "concentrator/reports/summary_sender.hpp"
#include "concentrator/reports/table_distributor.hpp"
#include "concentrator/reports/trace_builder.hpp"

namespace zomara {
namespace {

/// The present commitment, and the two before it for relays that are still fetching.
constexpr std::size_t cached_models_per_bus = 3;

}  // namespace

class Concentrator::Implementation {
 public:
  Implementation(const Grid& grid, const SystemOptions& options, const ServerCounts& server_counts,
                 std::uint32_t index, CacheFiles cache_files,
                 std::optional<DecisionThreadHooks> hooks)
      : grid_(grid),
        index_(index),
        concentrator_count_(server_counts.concentrator_count),
        has_link_limit_(options.link_kbit_s > 0),
        has_backup_trip_(options.has_backup_trip()),
        coordinators_(list_node_ids(Role::coordinator, server_counts.coordinator_count)),
        shard_(grid, index, server_counts.concentrator_count),
        monitor_(grid, options, index, server_counts.concentrator_count, std::move(hooks)),
        cache_(options, std::move(cache_files)),
        tables_(grid.feeders.size()),
        downlinks_(grid, options.link_kbit_s),
        models_(cached_models_per_bus * std::min(grid.buses.size(), max_bus_group_count)),
        log_(grid, coordinators_),
        sensors_(grid.feeders.size()),
        meters_(grid.units.size()),
        summaries_(grid, shard_, index, server_counts.concentrator_count),
        buses_(grid, options),
        trace_(grid, &buses_) {}

  void handle_reports(Now now, const ReportBatch& batch) {
    superseded_report_count_ += batch.superseded_count;
    rejected_report_count_ += batch.rejected_count;
    std::vector<MonitorRunner::AcceptedReport> accepted;
    accepted.reserve(batch.earlier_reports.size() + batch.reports.size());
    add_reports(now, batch.earlier_reports, accepted);
    const std::size_t earlier_count = accepted.size();
    add_reports(now, batch.reports, accepted);
    accepted_report_count_ += accepted.size() - earlier_count;
    superseded_report_count_ += batch.reports.size() - (accepted.size() - earlier_count);
    monitor_.handle_reports(now.grid, std::move(accepted));
    Outbox no_replies;
    for (const auto& [sender, message] : batch.messages) {
      handle_message(now, sender, *message, no_replies);
    }
    monitor_.wake_thread();
  }

  /// The most urgent messages enter the outbox first.
  void handle_timer(Now now, Outbox& outbox) {
    const std::size_t first_index = outbox.size();
    if (const auto contents = cache_.take_restored_contents(now.grid)) {
      for (const auto& slice : contents->slices) {
        monitor_.handle_slice(now.grid, slice);
      }
      set_model(contents->model);
    }
    monitor_.handle_timer(now.grid, outbox);
    log_.handle_timer(now.grid, outbox);
    tables_.send_slices(now.grid, timer_period, shard_, outbox);
    tables_.resend_slices(now.grid, shard_, outbox);
    sensors_.update_alarms(now.grid, shard_);
    summaries_.send_summary(now.grid, shard_, coordinators_, outbox);
    trace_.send_trace(now.grid, shard_, coordinators_, outbox);
    if (buses_.poll_timer(now.grid)) {
      buses_.send_summary(now.grid, shard_, monitor_.encode_bus_islands(), coordinators_, outbox);
    }
    models_.handle_timer(now.monotonic, outbox);
    meters_.send_summary(now.grid, coordinators_, outbox);
    if (counter_timer_.poll_expiry(now.grid)) {
      send_counters(outbox);
    }
    schedule_downlinks(now.grid, first_index, outbox);
  }

  void handle_message(Now now, NodeId sender, const wire::Message& message, Outbox& outbox) {
    const std::size_t first_index = outbox.size();
    bool is_valid = false;
    if (sender.role == Role::relay && shard_.find_feeder(sender.index) != nullptr) {
      is_valid = handle_relay_message(now, FeederId{sender.index}, message, outbox);
    } else if (sender.role == Role::coordinator && sender.index < coordinators_.size()) {
      is_valid = handle_coordinator_message(now, sender, message, outbox);
    } else if (sender.role == Role::concentrator && message.has_fact_update()) {
      monitor_.handle_update(now.grid, sender.index, message.fact_update(), outbox);
      is_valid = true;  // The monitor counts those that it rejects.
    } else if (message.has_line_positions()) {
      monitor_.handle_line_positions(now.grid, sender, message.line_positions());
      is_valid = true;
    } else if (message.has_meter_reading()) {
      is_valid = handle_meter_reading(now, sender, message.meter_reading());
    }
    downlinks_.hold_messages(now.grid, first_index, outbox);
    rejected_message_count_ += is_valid ? 0 : 1;
  }

  void take_decisions(Now now, Outbox& outbox) {
    const std::size_t first_index = outbox.size();
    monitor_.take_output(outbox);
    downlinks_.hold_messages(now.grid, first_index, outbox);
  }

  void set_counter(const std::string& name, std::uint64_t value) { counters_[name] = value; }

  CacheFiles take_cache_files(Now now) { return cache_.take_changed_files(now.grid); }

 private:
  /// Appends to `accepted` each report that is the newest of a relay of this shard.
  void add_reports(Now now, std::span<const Report> reports,
                   std::vector<MonitorRunner::AcceptedReport>& accepted) {
    const auto prefetch_report = [this](const Report& report) {
      shard_.prefetch_feeder(report.feeder);
      trace_.prefetch_feeder(report.feeder);
      downlinks_.prefetch_feeder(report.feeder);
    };
    visit_with_prefetch(reports, prefetch_report, [&](const Report& report) {
      if (ServedFeeder* feeder = shard_.add_report(now.grid, report)) {
        feeder->is_bus_excluded = monitor_.is_bus_excluded(grid_[report.feeder].bus);
        accepted.push_back({report, feeder->has_sensor_alarm});
        trace_.add_report(*feeder);
        cache_.add_report(now.grid, report);
        downlinks_.add_report(now.grid, report);
      }
    });
  }

  SenderRole get_sender_role(GridTime now, SubstationId substation) const {
    const ConcentratorPair pair = get_concentrators(grid_[substation], concentrator_count_);
    const bool is_first = pair[0].index == index_;
    if (!monitor_.is_peer_heard(now, pair[is_first ? 1 : 0].index)) {
      return SenderRole::sole;
    }
    return is_first ? SenderRole::primary : SenderRole::standby;
  }

  /// On a limited link, a standby only repeats a table that is missing.
  bool is_table_standby(GridTime now, std::uint32_t feeder) {
    return has_link_limit_ && shard_.find_feeder(feeder) != nullptr &&
           get_sender_role(now, grid_.feeders[feeder].substation) == SenderRole::standby;
  }

  void update_sender_roles(GridTime now) {
    std::vector<bool> heard_peers(concentrator_count_);
    for (std::uint32_t index = 0; index < concentrator_count_; ++index) {
      heard_peers[index] = monitor_.is_peer_heard(now, index);
    }
    if (std::exchange(heard_peers_, heard_peers) != heard_peers) {
      for (const SubstationId substation : shard_.get_substations()) {
        downlinks_.set_role(substation, get_sender_role(now, substation));
      }
    }
  }

  void schedule_downlinks(GridTime now, std::size_t first_index, Outbox& outbox) {
    if (has_link_limit_) {
      update_sender_roles(now);
      downlinks_.hold_messages(now, first_index, outbox);
      downlinks_.release_messages(now, outbox);
    }
  }

  void set_model(const std::string& content) {
    if (const auto model = parse_grid_model(content)) {
      monitor_.set_model(*model);
    }
  }

  // Each handler returns false for an invalid message.
  bool handle_meter_reading(Now now, NodeId sender, const wire::MeterReading& reading) {
    if (!is_valid_reading(grid_, now.grid, sender, reading)) {
      ++rejected_reading_count_;
      return false;
    }
    ++accepted_reading_count_;
    meters_.add_reading(UnitId{sender.index}, reading);
    monitor_.handle_meter_reading(now.grid, UnitId{sender.index}, reading);
    return true;
  }

  bool handle_relay_message(Now now, FeederId sender, const wire::Message& message,
                            Outbox& outbox) {
    switch (message.body_case()) {
      case wire::Message::kRelayStatus:
        if (message.relay_status().is_reopening()) {
          summaries_.add_reopening();
          return true;
        }
        return shard_.add_status(now.grid, sender, message.relay_status());
      case wire::Message::kLogAppend:
        return log_.add_records(now.grid, sender, message.log_append(), outbox);
      case wire::Message::kShadowTrip:
        if (message.shadow_trip().feeder() != to_index(sender)) {
          return false;
        }
        send_to_each(coordinators_, std::make_shared<wire::Message>(message), outbox);
        return true;
      case wire::Message::kModelRequest:
        models_.add_request(sender, message.model_request());
        return true;
      default:
        return false;
    }
  }

  bool handle_coordinator_message(Now now, NodeId sender, const wire::Message& message,
                                  Outbox& outbox) {
    switch (message.body_case()) {
      case wire::Message::kTableSlice:
        return handle_slice(now, sender, message);
      case wire::Message::kUnitLevels:
        monitor_.handle_unit_levels(now.grid, message.unit_levels());
        return true;
      case wire::Message::kSwitchOrder:
        return forward_switch_order(message, outbox);
      case wire::Message::kModelChunk:
        if (const std::optional<std::string> content = models_.add_chunk(message.model_chunk())) {
          set_model(*content);
          cache_.set_model(*content);
        }
        return true;
      case wire::Message::kLogAcknowledgement:
        for (const wire::LogKey& key : message.log_acknowledgement().keys()) {
          if (shard_.find_feeder(key.feeder()) != nullptr) {
            log_.add_acknowledgement(key, outbox);
          }
        }
        return true;
      default:
        return false;
    }
  }

  /// The channel has authenticated the coordinator, and each relay verifies the signature.
  bool handle_slice(Now now, NodeId sender, const wire::Message& message) {
    auto slice = make_arena_message<wire::TableSlice>();
    if (!slice->ParseFromString(message.table_slice().slice()) || slice->rows().empty()) {
      return false;
    }
    ++slice_count_;
    cache_.add_slice(*slice, message.table_slice().slice());
    const bool is_standby = is_table_standby(now.grid, slice->rows(0).feeder());
    tables_.queue_slice(message, *slice, shard_,
                        is_standby ? std::optional(now.grid) : std::nullopt);
    if (const std::uint32_t feeder = slice->rows(0).feeder();
        has_backup_trip_ && !is_standby && shard_.find_feeder(feeder) != nullptr) {
      tables_.queue_backup_copies(now.grid, message, *slice,
                                  shard_.get_feeders(grid_.feeders[feeder].substation));
    }
    // A concentrator that serves no substation still decides, for which it needs a model.
    const auto is_served = [this](const wire::TableRow& row) {
      return shard_.find_feeder(row.feeder()) != nullptr;
    };
    if (shard_.get_substations().empty() || std::ranges::any_of(slice->rows(), is_served)) {
      models_.prefetch_model(now.monotonic, slice->model_hash(), sender);
    }
    monitor_.handle_slice(now.grid, slice);
    return true;
  }

  bool forward_switch_order(const wire::Message& message, Outbox& outbox) {
    wire::SwitchOrder order;
    if (!order.ParseFromString(message.switch_order().order()) ||
        shard_.find_feeder(order.feeder()) == nullptr) {
      return false;
    }
    outbox.push_back({to_node(FeederId{order.feeder()}), std::make_shared<wire::Message>(message)});
    return true;
  }

  void send_counters(Outbox& outbox) {
    set_counter("reports_accepted", accepted_report_count_);
    set_counter("reports_superseded", superseded_report_count_);
    set_counter("reports_rejected", rejected_report_count_);
    set_counter("meter_readings_accepted", accepted_reading_count_);
    set_counter("meter_readings_rejected", rejected_reading_count_);
    set_counter("line_positions_accepted", monitor_.get_accepted_position_count());
    set_counter("messages_rejected", rejected_message_count_ + monitor_.get_rejected_count());
    set_counter("decision_inputs_dropped", monitor_.get_dropped_count());
    set_counter("table_slices_received", slice_count_);
    set_counter("table_resends", tables_.get_resend_count());
    set_counter("model_cache_misses", models_.get_miss_count());
    auto message = std::make_shared<wire::Message>();
    message->mutable_node_counters()->mutable_counters()->insert(counters_.begin(),
                                                                 counters_.end());
    send_to_each(coordinators_, message, outbox);
  }

  const Grid& grid_;
  std::uint32_t index_;
  std::uint32_t concentrator_count_;
  bool has_link_limit_;
  bool has_backup_trip_;
  std::vector<NodeId> coordinators_;
  Shard shard_;
  MonitorRunner monitor_;
  RestartCache cache_;
  TableDistributor tables_;
  DownlinkScheduler downlinks_;
  ShardModelCache models_;
  LogForwarder log_;
  SensorComparison sensors_;
  MeterStatistics meters_;
  SummarySender summaries_;
  BusSummarySender buses_;
  TraceBuilder trace_;

  std::vector<bool> heard_peers_;  ///< By concentrator, when the roles were last set.
  IntervalTimer counter_timer_{1s};
  std::map<std::string, std::uint64_t> counters_;
  std::uint64_t slice_count_ = 0;
  std::uint64_t accepted_report_count_ = 0;
  std::uint64_t superseded_report_count_ = 0;
  std::uint64_t rejected_report_count_ = 0;
  std::uint64_t accepted_reading_count_ = 0;
  std::uint64_t rejected_reading_count_ = 0;
  std::uint64_t rejected_message_count_ = 0;
};

Concentrator::Concentrator(const Grid& grid, const SystemOptions& options,
                           const ServerCounts& server_counts, std::uint32_t index,
                           CacheFiles cache_files, std::optional<DecisionThreadHooks> hooks)
    : implementation_(std::make_unique<Implementation>(grid, options, server_counts, index,
                                                       std::move(cache_files), std::move(hooks))) {}

Concentrator::Concentrator(Concentrator&&) noexcept = default;
Concentrator& Concentrator::operator=(Concentrator&&) noexcept = default;
Concentrator::~Concentrator() = default;

void Concentrator::handle_reports(Now now, const ReportBatch& batch) {
  implementation_->handle_reports(now, batch);
}

void Concentrator::handle_timer(Now now, Outbox& outbox) {
  implementation_->handle_timer(now, outbox);
}

void Concentrator::handle_message(Now now, NodeId sender, const wire::Message& message,
                                  Outbox& outbox) {
  implementation_->handle_message(now, sender, message, outbox);
}

void Concentrator::take_decisions(Now now, Outbox& outbox) {
  implementation_->take_decisions(now, outbox);
}

CacheFiles Concentrator::take_cache_files(Now now) {
  return implementation_->take_cache_files(now);
}

void Concentrator::set_counter(const std::string& name, std::uint64_t value) {
  implementation_->set_counter(name, value);
}

}  // namespace zomara
