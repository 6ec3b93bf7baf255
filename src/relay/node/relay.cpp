#include "relay/node/relay.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "common/core/error.hpp"
#include "common/core/frame_timing.hpp"
#include "common/core/prefetch.hpp"
#include "common/core/steady_monitor.hpp"
#include "common/protocol/island_summaries.hpp"
#include "common/protocol/relay_watch.hpp"
#include "relay/decision/protection.hpp"
#include "relay/log/event_log.hpp"
#include "relay/node/load_filter.hpp"
#include "relay/node/model_fetcher.hpp"
#include "relay/node/operator_block.hpp"
#include "relay/node/pause_detector.hpp"
#include "relay/node/saved_table_version.hpp"
#include "relay/node/shadow_mode.hpp"
#include "relay/node/switch_order.hpp"
#include "relay/node/table_holder.hpp"

namespace zomara {
namespace {

/// No table counts a relay that has been stopped for this long.
constexpr Duration max_watchdog_age = 30s;

constexpr std::int64_t samples_per_status = 15;
/// A longer gap between samples can hide an outage of the breaker's device.
constexpr Duration max_observation_gap = 500ms;
/// Longer than the interval between tables.
constexpr Duration rejection_alarm_duration = 2500ms;

std::uint32_t find_breaker_index(const RelayConfig& config) {
  const std::vector<FeederId>& feeders = config.substation_feeders;
  const auto position = std::find(feeders.begin(), feeders.end(), config.feeder);
  if (position == feeders.end() || feeders.size() > max_feeders_per_substation) {
    throw InputError("substation_feeders must list feeder {} and have at most {} entries",
                     to_index(config.feeder), max_feeders_per_substation);
  }
  return position - feeders.begin();
}

ProtectionSettings make_protection_settings(const RelayConfig& config) {
  ProtectionSettings settings{.feeder = config.feeder,
                              .breaker_index = find_breaker_index(config),
                              .is_sheddable = config.is_sheddable,
                              .options = config.options,
                              .substation_feeders = config.substation_feeders};
  if (config.fallback_hz) {
    settings.fixed_stage =
        FixedStage{*config.fallback_hz, config.fallback_delay_s, config.is_fallback_compensated};
  }
  return settings;
}

std::uint32_t find_lowest_rank(const wire::TableRow& row) {
  return std::ranges::min(row.positions(), {}, &wire::RankPosition::rank).rank();
}

template <typename Integer>
Integer to_saturated_milliseconds(Duration duration) {
  return std::clamp<std::int64_t>(duration / 1ms, 0, std::numeric_limits<Integer>::max());
}

/// A concentrator rejects NaN, and a relay with a failed sensor must still deliver its alarm.
float to_finite_float(double value) {
  return std::abs(value) < 1e9 ? static_cast<float>(value) : 0;
}

}  // namespace

class Relay::Implementation {
 public:
  Implementation(RelayConfig config, RelayServices services, BootId boot_id,
                 const DiskContents& disk)
      : config_(std::move(config)),
        services_(std::move(services)),
        boot_id_(boot_id),
        breaker_index_(find_breaker_index(config_)),
        status_offset_(breaker_index_ * samples_per_status /
                       std::ssize(config_.substation_feeders)),
        concentrators_(get_concentrators(config_.substation_feeders.front(),
                                         config_.server_counts.concentrator_count)),
        protection_(make_protection_settings(config_),
                    services_.make_baseline != nullptr ? services_.make_baseline(config_.options)
                                                       : nullptr),
        table_(boot_id),
        saved_version_(disk),
        load_filter_(config_.options.nominal_hz),
        steady_monitor_(config_.options),
        event_log_(config_.substation_feeders, breaker_index_, disk, disk_writer_),
        model_fetcher_(config_.feeder, services_.model_cache, config_.options.link_kbit_s),
        block_(disk),
        shadow_(config_.options.start_in_shadow, disk) {
    check_disk_format(disk);
  }

  void handle_sample(Now now, const Sample& sample, RelayOutput& output) {
    counters_.pauses += pause_detector_.detect_pause(now) ? 1 : 0;
    if (sample.time <= sample_time_ || pause_detector_.is_stale(sample.time) ||
        sample.breakers.size() != config_.substation_feeders.size()) {
      ++counters_.discarded_samples;
      return;
    }
    track_unobserved_interval(sample);
    sample_time_ = sample.time;
    breaker_ = sample.breakers[breaker_index_];
    is_breaker_known_ = !is_breaker_unknown(sample);
    is_frequency_measured_ = !std::isnan(sample.frequency_hz);
    voltage_pu_ = sample.voltage_pu;
    event_log_.observe_breakers(now.monotonic, sample, commands_,
                                commands_.has_outstanding_trip()
                                    ? load_filter_.get_load_mw()
                                    : load_filter_.get_uninterrupted_load_mw(),
                                config_.options.has_backup_trip() ? &backup_commands_ : nullptr);
    commands_.observe_breaker(sample.time, breaker_, is_breaker_known_);
    output.command = commands_.get_unexpired_trip(now.grid);
    backup_commands_.observe_breakers(now, sample, output.backup_commands);

    ProtectionOutput decision;
    protection_.set_load_mw(load_filter_.get_load_mw());
    protection_.handle_sample(now, sample, decision);
    apply_decision(now, decision, output);

    // The current stops before a slow device reports the opening.
    if (!commands_.has_outstanding_trip()) {
      load_filter_.add_sample(sample, breaker_.is_open);
    }
    steady_monitor_.add_sample(sample.time, sample.frequency_hz, sample.frequency_hz);
    advance_log(now, output);
    shadow_.send_trip(now.monotonic, concentrators_, output.messages);
    // Verifying a model takes as long as 15 samples, so a host's relays must not do it before a
    // round.
    if (!has_model_ || !protection_.is_sizing_loss()) {
      install_model(model_fetcher_.poll_model(now, concentrators_, output.messages));
    }

    const NodeId destination = get_report_destination(concentrators_, breaker_index_, sample.time);
    output.report = {destination, make_report(now, sample)};
    output.resets_watchdog =
        !config_.options.backup_trip ||
        (output.report->report.is_adaptive && output.report->report.protection.is_sample_valid);
    send_status(sample.time, output);
  }

  void handle_message(Now now, NodeId sender, const wire::Message& message, RelayOutput& output) {
    counters_.pauses += pause_detector_.detect_pause(now) ? 1 : 0;
    if (sender.role != Role::concentrator || !dispatch_message(now, sender, message, output)) {
      ++counters_.rejected_messages;
    }
  }

  void handle_station_message(Now now, std::uint32_t topic, const wire::Message& message,
                              RelayOutput& output) {
    if (topic < StationKey::first_slice_topic ? message.has_incident_summary()
                                              : message.has_table_slice()) {
      handle_message(now, concentrators_[topic % concentrators_.size()], message, output);
      output.station_key.reset();
    }
  }

  void handle_write_completion(Now now, bool is_durable, RelayOutput& output) {
    counters_.failed_writes += is_durable ? 0 : 1;
    disk_writer_.complete_write(now.monotonic, is_durable);
    advance_log(now, output);
  }

  void restore_settings(const DiskContents& disk) {
    if (slice_signature_.empty()) {
      block_ = OperatorBlock(disk);
      shadow_ = ShadowMode(config_.options.start_in_shadow, disk);
    }
  }

  bool has_fresh_table(Now now) const {
    return table_.is_fresh(now.monotonic) && (has_model_ || !needs_model_);
  }

  void set_summary_waiting(bool is_waiting) { protection_.set_summary_waiting(is_waiting); }

  bool is_urgent(Now now) const { return protection_.is_urgent(now); }

  WakeConditions get_wake_conditions(Now now) const {
    WakeConditions conditions = table_conditions_;
    const ProtectionStatus status = protection_.get_status(now);
    const bool is_connected = status.readiness == Readiness::connected;
    conditions.follows_rounds = is_connected || status.readiness == Readiness::ready ||
                                (conditions.is_lead && status.operable_breakers != 0);
    conditions.has_incident = protection_.has_incident();
    conditions.has_urgent_reports = conditions.is_lead && protection_.is_sizing_loss();
    // A connected relay opens only on a round, and no local rule acts within two samples of a jump.
    const bool may_decide =
        !is_connected && (protection_.is_sizing_loss() || !status.is_sample_valid ||
                          steady_monitor_.get_last_excursion() == sample_time_);
    conditions.may_defer_sample = is_redundant_ && !conditions.is_lead && has_fresh_table(now) &&
                                  status.readiness != Readiness::opening &&
                                  !(may_decide && is_urgent(now));
    return conditions;
  }

  bool is_logging(Now now) const {
    return event_log_.has_active_record() && !disk_writer_.has_alarm(now.monotonic);
  }

  const RelayCounters& get_counters() const { return counters_; }

 private:
  /// This and the handlers that it calls return false for an invalid message.
  bool dispatch_message(Now now, NodeId sender, const wire::Message& message, RelayOutput& output) {
    switch (message.body_case()) {
      case wire::Message::kIncidentSummary:
        if (!pause_detector_.is_draining(now)) {
          ProtectionOutput decision;
          protection_.handle_summary(now, sender.index,
                                     get_island_summary(message.incident_summary(),
                                                        config_.substation_feeders.empty()
                                                            ? config_.feeder
                                                            : config_.substation_feeders.front()),
                                     decision);
          apply_decision(now, decision, output);
          pass_on_message(now,
                          {sender == concentrators_[0] ? 0U : 1U,
                           to_grid_time(message.incident_summary().sent_ns())},
                          output);
        }
        return true;
      case wire::Message::kLogAcknowledgement:
        event_log_.handle_acknowledgement(now.monotonic, message.log_acknowledgement(),
                                          disk_writer_);
        return true;
      case wire::Message::kTableSlice:
        return handle_slice(now, message.table_slice(), output);
      case wire::Message::kModelChunk:
        return handle_chunk(now, message.model_chunk());
      case wire::Message::kSwitchOrder:
        return handle_switch_order(now, message.switch_order(), output);
      default:
        return false;
    }
  }

  template <typename Signed>
  bool is_signed(SignatureKind kind, const std::string& payload, const Signed& message) const {
    return message.coordinator() < config_.server_counts.coordinator_count &&
           services_.verify_signature(kind, payload, message.signature(), message.coordinator());
  }

  /// A time in the future would keep later messages of its topic off the station bus.
  void pass_on_message(Now now, const StationKey& key, RelayOutput& output) const {
    if (config_.options.has_backup_trip() && key.time <= now.grid + sample_period) {
      output.station_key = key;
    }
  }

  /// The breaker index of the first row of `slice_`, unless that is of another substation.
  std::optional<std::uint32_t> find_first_row_index() const {
    const std::vector<FeederId>& feeders = config_.substation_feeders;
    const auto feeder = slice_.rows().empty()
                            ? feeders.end()
                            : std::ranges::find(feeders, FeederId{slice_.rows(0).feeder()});
    return feeder == feeders.end() ? std::nullopt
                                   : std::optional<std::uint32_t>(feeder - feeders.begin());
  }

  /// A large substation's rows span slices, and each relay receives only one of them directly.
  void pass_on_slice(Now now, RelayOutput& output) const {
    const std::optional<std::uint32_t> index = find_first_row_index();
    if (index && std::cmp_less(slice_.rows_size(), config_.substation_feeders.size())) {
      pass_on_message(
          now, {StationKey::first_slice_topic + *index, to_grid_time(slice_.header().planned_ns())},
          output);
    }
  }

  /// For `slice_` without the relay's own row.
  bool handle_neighbour_slice(Now now, const wire::SignedTableSlice& message, RelayOutput& output) {
    const std::optional<std::uint32_t> index = find_first_row_index();
    if (index && protection_.get_backup().has_row(*index, slice_.header().planned_ns())) {
      return true;
    }
    if (!index || !is_signed(SignatureKind::table_slice, message.slice(), message)) {
      return false;
    }
    add_neighbour_rows();
    pass_on_slice(now, output);
    return true;
  }

  bool handle_slice(Now now, const wire::SignedTableSlice& message, RelayOutput& output) {
    if (!slice_signature_.empty() && message.signature() == slice_signature_) {
      return true;  // The other concentrator's copy.
    }
    if (!slice_.ParseFromString(message.slice())) {
      return false;
    }
    if (config_.options.has_backup_trip() &&
        std::ranges::count(slice_.rows(), to_index(config_.feeder), &wire::TableRow::feeder) == 0) {
      return handle_neighbour_slice(now, message, output);
    }
    if (!table_.is_newer(now.monotonic, slice_.header())) {
      return true;
    }
    const wire::TableRow* row = find_valid_row(slice_, config_.feeder);
    if (row == nullptr) {
      return false;
    }
    if (!is_signed(SignatureKind::table_slice, message.slice(), message)) {
      rejection_alarm_end_ = now.monotonic + rejection_alarm_duration;
      return false;
    }
    slice_signature_ = message.signature();
    pass_on_slice(now, output);
    block_.set_expiry(now, to_grid_time(row->blocked_until_ns()), disk_writer_);
    shadow_.handle_table(now, slice_.header(), *row, disk_writer_);
    needs_model_ = config_.options.scheme == Scheme::adaptive && !slice_.model_hash().empty();
    if (needs_model_) {
      model_fetcher_.set_hash(now.monotonic, slice_.model_hash());
    }
    if (table_.accept_table(now.monotonic, slice_.header(), *row)) {
      saved_version_.handle_table(now.monotonic, slice_.header(), disk_writer_);
      protection_.set_table(make_relay_header(slice_.header(), *row),
                            make_relay_row(slice_.header(), *row), table_.get_expiry());
      table_conditions_ = {.rank = find_lowest_rank(*row),
                           .rank_count = slice_.header().feeder_count(),
                           .is_lead = row->is_lead()};
      protection_.get_backup().set_shadow_mode(
          std::ranges::any_of(row->positions(), &wire::RankPosition::is_shadowed));
      add_neighbour_rows();
      is_redundant_ = slice_.is_redundant() && needs_model_;
    }
    return true;
  }

  /// Takes the rows of `slice_`, which is verified.
  void add_neighbour_rows() {
    if (!config_.options.has_backup_trip()) {
      return;
    }
    for (std::uint32_t index = 0; index < config_.substation_feeders.size(); ++index) {
      if (const wire::TableRow* row = find_valid_row(slice_, config_.substation_feeders[index])) {
        protection_.get_backup().add_row(index, slice_.header().planned_ns(), *row);
        if (table_conditions_.is_lead) {
          table_conditions_.rank = std::min(table_conditions_.rank, find_lowest_rank(*row));
        }
      }
    }
  }

  bool handle_chunk(Now now, const wire::ModelChunk& chunk) {
    const std::optional<std::string> content = model_fetcher_.add_chunk(now, chunk);
    if (!content) {
      return true;
    }
    std::shared_ptr<const ResponseModel> model =
        services_.model_cache ? services_.model_cache->find_model(chunk.hash()) : nullptr;
    return install_model(model ? std::move(model) : services_.parse_model(chunk.hash(), *content));
  }

  /// Returns false if `model` is null.
  bool install_model(std::shared_ptr<const ResponseModel> model) {
    if (!model) {
      return false;
    }
    protection_.set_model(std::move(model));
    has_model_ = true;
    return true;
  }

  bool handle_switch_order(Now now, const wire::SignedSwitchOrder& message, RelayOutput& output) {
    wire::SwitchOrder order;
    if (!order.ParseFromString(message.order()) || order.feeder() != to_index(config_.feeder) ||
        !is_signed(SignatureKind::switch_order, message.order(), message)) {
      return false;
    }
    if (order.is_close() != breaker_.is_open) {
      return true;  // A repeat of an order that was carried out.
    }
    const SwitchConditions conditions{
        .sample_time = sample_time_,
        .breaker = breaker_,
        .steady_since = steady_monitor_.get_steady_since(now.grid),
        .is_frequency_measured = is_frequency_measured_,
        .has_incident = protection_.has_incident(),
        .is_sizing_loss = protection_.is_sizing_loss(),
        .is_sheddable = config_.is_sheddable && !block_.is_active(now.grid),
        .is_breaker_known = is_breaker_known_,
        .opening_cause = event_log_.get_own_cause(breaker_.operation_count),
        .sample_delay = get_sample_delay(config_.options),
        .unobserved_until = unobserved_until_,
        .voltage_pu = voltage_pu_};
    const auto command = make_switch_command(now.grid, order, conditions);
    if (command && !shadow_.is_active(now.grid)) {
      ProtectionOutput decision{.trip = TripDecision{.command = *command}};
      if (!order.is_close()) {
        protection_.handle_operator_opening(now);
      }
      apply_decision(now, decision, output);
    } else {
      ++counters_.refused_switch_orders;
    }
    return true;
  }

  void apply_decision(Now now, const ProtectionOutput& decision, RelayOutput& output) {
    // An adaptive trip follows the ranking, in which a block takes effect for the fleet at once.
    if (decision.trip &&
        !(decision.trip->command.mode == TripMode::fallback && block_.is_active(now.grid))) {
      issue_command(now, *decision.trip, output);
    }
    for (const BackupDecision& backup : decision.backup_trips) {
      if (!shadow_.overlaps(backup.trip.onset.value_or(now.grid), now.grid)) {
        output.backup_commands.push_back(backup_commands_.add_command(now, backup));
      }
    }
    announce_reopening(output);
  }

  /// A view waits for a reclosed breaker that is opening again. A repeat of the trip command also
  /// repeats this message.
  void announce_reopening(RelayOutput& output) const {
    if (output.command && breaker_.operation_count > 0) {
      auto message = std::make_shared<wire::Message>();
      message->mutable_relay_status()->set_is_reopening(true);
      send_to_each(concentrators_, message, output.messages);
    }
  }

  void issue_command(Now now, const TripDecision& decision, RelayOutput& output) {
    if (shadow_.overlaps(decision.onset.value_or(now.grid), now.grid)) {
      return record_shadow_trip(now, decision);
    }
    output.command = decision.command;
    commands_.add_command(now.grid, decision);
  }

  void record_shadow_trip(Now now, const TripDecision& decision) {
    wire::LogRecord record = describe_trip(now.grid, decision);
    record.set_feeder(to_index(config_.feeder));
    record.set_reporter(record.feeder());
    record.set_operation_count(breaker_.operation_count + 1);
    record.set_load_mw(to_finite_float(load_filter_.get_load_mw()));
    shadow_.add_trip(std::move(record));
  }

  /// A substation's relays take evenly spaced turns, and alternate between its concentrators.
  void send_status(GridTime sample_time, RelayOutput& output) const {
    const std::int64_t sample_index =
        sample_time.time_since_epoch() / sample_period - status_offset_;
    if (sample_index % samples_per_status == 0) {
      const std::size_t turn = sample_index / samples_per_status + breaker_index_;
      output.messages.push_back({concentrators_[turn % 2], event_log_.make_status()});
    }
  }

  void advance_log(Now now, RelayOutput& output) {
    event_log_.advance_entries(now.monotonic, disk_writer_, concentrators_, output.messages);
    disk_writer_.start_write(now.monotonic, output.write);
  }

  /// A relay that resumes after `PauseDetector::min_pause` does not size the loss that it has
  /// missed. An earlier release never resets its watchdog, and so does not count as stopped.
  bool is_watched_relay_stopped() const {
    if (config_.options.backup_trip || !services_.get_watchdog_time) {
      return false;
    }
    const std::size_t index =
        get_watched_breaker(breaker_index_, config_.substation_feeders.size(), sample_time_);
    const auto get_age = [this](FeederId feeder) {
      return sample_time_ - services_.get_watchdog_time(feeder);
    };
    const Duration age = get_age(config_.substation_feeders[index]);
    // If this relay has just resumed, so may its neighbours have.
    return age > PauseDetector::min_pause && age < max_watchdog_age &&
           get_age(config_.feeder) <= PauseDetector::min_pause;
  }

  std::uint8_t get_alarms(Now now) const {
    const bool is_sensor_healthy = !protection_.has_sensor_alarm();
    return (is_sensor_healthy ? wire::RELAY_ALARM_NONE : wire::RELAY_ALARM_SENSOR) |
           (disk_writer_.has_alarm(now.monotonic) ? wire::RELAY_ALARM_DISK
                                                  : wire::RELAY_ALARM_NONE) |
           (std::isnan(voltage_pu_) ? wire::RELAY_ALARM_VOLTAGE_MISSING : wire::RELAY_ALARM_NONE) |
           (is_watched_relay_stopped() ? wire::RELAY_ALARM_NEIGHBOUR_STOPPED
                                       : wire::RELAY_ALARM_NONE) |
           (unobserved_until_ ? wire::RELAY_ALARM_BREAKER_UNOBSERVED : wire::RELAY_ALARM_NONE) |
           (now.monotonic < rejection_alarm_end_ ? wire::RELAY_ALARM_TABLE_REJECTED
                                                 : wire::RELAY_ALARM_NONE) |
           (commands_.is_breaker_stuck() ? wire::RELAY_ALARM_BREAKER_STUCK
                                         : wire::RELAY_ALARM_NONE);
  }

  /// No round must count on a breaker whose device is unreachable.
  ProtectionStatus get_protection_status(Now now, const Sample& sample) const {
    ProtectionStatus status = protection_.get_status(now);
    if (!status.is_sample_valid && is_breaker_unknown(sample)) {
      status.readiness = Readiness::unable;
      status.operable_breakers &= ~(std::uint64_t{1} << breaker_index_);
      status.commanded_breakers &= ~(std::uint64_t{1} << breaker_index_);
    }
    return status;
  }

  bool is_breaker_unknown(const Sample& sample) const {
    return (sample.unknown_breakers >> breaker_index_ & 1) != 0;
  }

  /// Tables keep their own estimate instead of a provisional load.
  Duration get_load_age() const {
    const bool is_provisional = load_filter_.is_provisional() && !breaker_.is_open;
    return load_filter_.get_age() + (is_provisional ? 2 * max_load_age : 0s);
  }

  /// Call it while the members still describe the previous sample.
  void track_unobserved_interval(const Sample& sample) {
    if ((sample.unobserved_breakers >> breaker_index_ & 1) == 0) {
      unobserved_until_.reset();
    } else if (!unobserved_until_ || !is_breaker_known_ ||
               sample_time_ < sample.time - max_observation_gap) {
      unobserved_until_ = sample.time;
    }
  }

  Report make_report(Now now, const Sample& sample) const {
    const double load_mw = load_filter_.get_load_mw();
    const GridTime steady_since =
        steady_monitor_.get_steady_since(sample.time).value_or(sample.time);
    const bool has_table = table_.get_version() != TableVersion{};
    return {
        .sample_time = sample.time,
        .boot_id = boot_id_,
        .monotonic_time = now.monotonic - std::max(now.grid - sample.time, Duration{}),
        .table_version = has_table ? table_.get_version() : saved_version_.get_version(),
        .feeder = config_.feeder,
        .table_age_ms =
            !has_table && saved_version_.get_version() != TableVersion{}
                ? saved_table_age_ms
                : to_saturated_milliseconds<std::uint32_t>(table_.get_age(now.monotonic)),
        .frequency_hz = to_finite_float(sample.frequency_hz),
        .voltage_pu = to_finite_float(sample.voltage_pu),
        .load_mw = to_finite_float(load_mw),
        .sampled_load_mw = to_finite_float(breaker_.is_open ? load_mw : sample.load_mw),
        .breaker = event_log_.get_synced_state(breaker_index_),
        .movement_count = event_log_.count_synced_movements(),
        .steady_ms = to_saturated_milliseconds<std::uint16_t>(sample.time - steady_since),
        .is_adaptive = has_fresh_table(now) && config_.options.scheme != Scheme::fixed_stages,
        .alarms = get_alarms(now),
        .load_age_ms = to_saturated_milliseconds<std::uint16_t>(get_load_age()),
        .protection = get_protection_status(now, sample),
    };
  }

  RelayConfig config_;
  RelayServices services_;
  BootId boot_id_;
  std::uint32_t breaker_index_;
  std::int64_t status_offset_;  ///< In samples.
  ConcentratorPair concentrators_;
  GridTime sample_time_ = GridTime::min();
  BreakerState breaker_;
  bool is_breaker_known_ = false;
  bool is_frequency_measured_ = false;
  double voltage_pu_ = NAN;
  std::optional<GridTime> unobserved_until_;  ///< See `SwitchConditions`.

  PauseDetector pause_detector_;
  Protection protection_;
  TableHolder table_;
  SavedTableVersion saved_version_;
  bool needs_model_ = false;
  bool has_model_ = false;
  bool is_redundant_ = false;
  WakeConditions table_conditions_;
  LoadFilter load_filter_;
  SteadyMonitor steady_monitor_;
  CommandTracker commands_;
  BackupCommandTracker backup_commands_{config_.feeder};
  DiskWriter disk_writer_;
  RelayEventLog event_log_;
  ModelFetcher model_fetcher_;
  OperatorBlock block_;
  ShadowMode shadow_;
  RelayCounters counters_;

  wire::TableSlice slice_;  ///< Reused, so that parsing a table allocates nothing.
  std::string slice_signature_;
  MonotonicTime rejection_alarm_end_ = MonotonicTime::min();
};

Relay::Relay(RelayConfig config, RelayServices services, BootId boot_id, const DiskContents& disk)
    : implementation_(std::make_unique<Implementation>(std::move(config), std::move(services),
                                                       boot_id, disk)) {}

Relay::Relay(Relay&&) noexcept = default;
Relay& Relay::operator=(Relay&&) noexcept = default;
Relay::~Relay() = default;

void Relay::handle_sample(Now now, const Sample& sample, RelayOutput& output) {
  prefetch_object(*implementation_);
  implementation_->handle_sample(now, sample, output);
}

void Relay::handle_message(Now now, NodeId sender, const wire::Message& message,
                           RelayOutput& output) {
  implementation_->handle_message(now, sender, message, output);
}

void Relay::handle_station_message(Now now, std::uint32_t topic, const wire::Message& message,
                                   RelayOutput& output) {
  implementation_->handle_station_message(now, topic, message, output);
}

void Relay::handle_write_completion(Now now, bool is_durable, RelayOutput& output) {
  implementation_->handle_write_completion(now, is_durable, output);
}

void Relay::set_summary_waiting(bool is_waiting) {
  implementation_->set_summary_waiting(is_waiting);
}

void Relay::restore_settings(const DiskContents& disk) { implementation_->restore_settings(disk); }

bool Relay::has_fresh_table(Now now) const { return implementation_->has_fresh_table(now); }

bool Relay::is_urgent(Now now) const { return implementation_->is_urgent(now); }

WakeConditions Relay::get_wake_conditions(Now now) const {
  return implementation_->get_wake_conditions(now);
}

bool Relay::is_logging(Now now) const { return implementation_->is_logging(now); }

const RelayCounters& Relay::get_counters() const { return implementation_->get_counters(); }

}  // namespace zomara
