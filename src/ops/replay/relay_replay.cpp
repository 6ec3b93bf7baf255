#include "ops/replay/relay_replay.hpp"

#include <numeric>
#include <set>
#include <utility>

#include "common/core/error.hpp"
#include "common/protocol/model_transfer.hpp"
#include "coordinator/tables/ranking.hpp"
#include "model/signatures/response_model.hpp"
#include "model/training/model_builder.hpp"
#include "ops/replay/steady_table.hpp"
#include "relay/decision/fixed_stages.hpp"
#include "relay/node/relay.hpp"
#include "relay/supervision/sample_supervisor.hpp"

namespace zomara {
namespace {

constexpr NodeId concentrator{Role::concentrator, 0};
constexpr Duration table_period = 1s;

Dispatch find_dispatch(const Grid& grid, std::string_view name) {
  const auto index = find_by_name<std::size_t>(grid.dispatches, name.empty() ? "peak" : name);
  if (!index && !name.empty()) {
    throw InputError("dispatch.csv: no dispatch is named \"{}\"", name);
  }
  return grid.dispatches[index.value_or(0)];
}

double compute_load_scale(const Grid& grid, const std::vector<double>& output_mw) {
  return std::reduce(output_mw.begin(), output_mw.end()) /
         std::transform_reduce(grid.feeders.begin(), grid.feeders.end(), 0.0, std::plus(),
                               std::mem_fn(&Feeder::peak_mw));
}

ReplayedFeeder find_feeder(const Grid& grid, const std::vector<double>& output_mw,
                           std::string_view name) {
  const double load_scale = compute_load_scale(grid, output_mw);
  const stored::Order order = compute_order(grid, {}, {});
  ReplayedFeeder row;
  for (const std::uint32_t index : order.feeders()) {
    const Feeder& feeder = grid.feeders[index];
    ++row.rank;
    if (feeder.is_sheddable && feeder.peak_mw > 0) {
      row.id = to_id<FeederId>(index);
      row.preceding_mw += std::exchange(row.load_mw, feeder.peak_mw * load_scale);
      if (name.empty() || equals_ignoring_case(feeder.name, name)) {
        return row;
      }
    }
  }
  throw name.empty() ? InputError("feeders.csv: no feeder is sheddable")
                     : InputError("feeders.csv: no sheddable feeder is named \"{}\"", name);
}

RelayConfig make_config(const Grid& grid, const SystemOptions& options, FeederId feeder) {
  RelayConfig config{.feeder = feeder, .substation_feeders = grid[grid[feeder].substation].feeders};
  config.options = options;
  if (const auto stage = assign_fixed_stages(grid, config.options)[to_index(feeder)]) {
    config.fallback_hz = stage->threshold_hz;
    config.fallback_delay_s = stage->delay_s;
  }
  return config;
}

/// The tables never leave this process, so they are not signed.
RelayServices make_services() {
  return {.verify_signature = [](auto&&...) { return true; },
          .parse_model = [](const std::string&,
                            std::string_view content) { return parse_response_model(content); }};
}

/// One relay, and the least of a concentrator and a disk that keeps it armed.
class ReplayDriver {
 public:
  ReplayDriver(const Grid& grid, const SystemOptions& options, const Dispatch& dispatch,
               const ReplayedFeeder& feeder, std::string_view model)
      : grid_(grid),
        dispatch_(dispatch),
        feeder_(feeder),
        model_(model),
        breakers_(grid[grid[feeder.id].substation].feeders.size()),
        relay_(make_config(grid, options, feeder.id), make_services(), boot_id, {}) {}

  /// Advances by one sample period. In a gap `sample` is null, and only tables arrive. Returns true
  /// if the relay has sent a trip command.
  bool advance_period(const RecordedSample* sample) {
    now_ = {now_.monotonic + sample_period, now_.grid + sample_period};
    if (sample != nullptr) {
      RelayOutput output;
      relay_.handle_sample(now_,
                           {now_.grid, sample->frequency_hz, sample->voltage_pu,
                            feeder_.load_mw * sample->voltage_pu, breakers_},
                           output);
      perform_output(output);
    }
    if (now_.grid.time_since_epoch() % table_period == 0s) {
      deliver_message(make_table());
    }
    return has_command_;
  }

  bool is_armed() const { return relay_.has_fresh_table(now_); }

 private:
  static constexpr BootId boot_id{1};

  wire::Message make_table() const {
    wire::TableSlice slice;
    *slice.mutable_header() =
        make_steady_header(grid_, dispatch_.output_mw, now_.grid, dispatch_.idle_units);
    slice.set_model_hash(model_.get_hash());
    wire::TableRow& row = *slice.add_rows();
    row.set_feeder(to_index(feeder_.id));
    row.set_state(wire::FEEDER_ARMED);
    row.set_load_mw(feeder_.load_mw);
    wire::RankPosition& position = *row.add_positions();
    position.set_rank(feeder_.rank);
    position.set_preceding_mw(feeder_.preceding_mw);
    row.set_echo_boot_id(to_index(boot_id));
    row.set_echo_monotonic_ns(to_nanoseconds(now_.monotonic));
    wire::Message message;
    message.mutable_table_slice()->set_slice(slice.SerializeAsString());
    return message;
  }

  void deliver_message(const wire::Message& message) {
    RelayOutput output;
    relay_.handle_message(now_, concentrator, message, output);
    perform_output(output);
  }

  void perform_output(const RelayOutput& output) {
    has_command_ = has_command_ || output.command.has_value();
    Outbox answers;
    for (const OutgoingMessage& item : output.messages) {
      if (item.message->has_model_request()) {
        model_.answer_request(to_node(feeder_.id), item.message->model_request(), answers);
      }
    }
    for (const OutgoingMessage& answer : answers) {
      deliver_message(*answer.message);
    }
    if (output.write) {
      RelayOutput next_output;
      relay_.handle_write_completion(now_, true, next_output);
      perform_output(next_output);
    }
  }

  const Grid& grid_;
  const Dispatch& dispatch_;
  ReplayedFeeder feeder_;
  ChunkedModel model_;
  std::vector<BreakerState> breakers_;
  Relay relay_;
  Now now_{MonotonicTime(1h), GridTime(1h)};
  bool has_command_ = false;
};

/// The relay takes a value that repeats for a stuck sensor. If it does so at one value after
/// another, the record is coarsely rounded, and "stayed closed" would be a wrong answer.
void check_resolution(const Recording& recording, const SystemOptions& options) {
  SampleSupervisor supervisor(options);
  std::set<double> repeated_values_hz;
  double previous_hz = 0;
  int blocked_margin_count = 0;
  for (const RecordedSample& sample : recording) {
    const bool is_blocked =
        supervisor.classify_sample({{}, sample.frequency_hz, sample.voltage_pu}) ==
        SampleQuality::blocked;
    const bool is_repeat = std::exchange(previous_hz, sample.frequency_hz) == sample.frequency_hz;
    if (sample.voltage_pu >= options.undervoltage_pu &&
        sample.frequency_hz < options.steady_minimum_hz) {
      blocked_margin_count += is_blocked ? 1 : -1;
      if (is_blocked && is_repeat) {
        repeated_values_hz.insert(sample.frequency_hz);
      }
    }
  }
  if (blocked_margin_count > 0 && repeated_values_hz.size() > 2) {
    throw InputError(
        "the record's frequency resolution is too coarse: it repeats each of {} values under {} "
        "Hz, which the relay ignores as a stuck sensor",
        repeated_values_hz.size(), options.steady_minimum_hz);
  }
}

}  // namespace

RelayReplay::RelayReplay(Grid grid, const ReplaySettings& settings)
    : grid_(std::move(grid)),
      options_(settings.options),
      dispatch_(find_dispatch(grid_, settings.dispatch_name)),
      feeder_(find_feeder(grid_, dispatch_.output_mw, settings.feeder_name)) {
  ModelInputs inputs{to_unit_outputs(dispatch_.output_mw, dispatch_.idle_units),
                     std::vector<double>(grid_.buses.size())};
  const double load_scale = compute_load_scale(grid_, dispatch_.output_mw);
  for (const Feeder& feeder : grid_.feeders) {
    inputs.bus_load_mw[to_index(feeder.bus)] += load_scale * feeder.peak_mw;
  }
  model_ = build_response_models(grid_, options_, inputs)[to_index(grid_[feeder_.id].bus)];
}

std::optional<double> RelayReplay::find_opening_time_s(const Recording& recording) const {
  ReplayDriver driver(grid_, options_, dispatch_, feeder_, model_);
  const Recording extended = prepend_steady_history(recording);
  double previous_s = extended.front().time_s;
  for (const RecordedSample& sample : extended) {
    const double interval_s = sample.time_s - std::exchange(previous_s, sample.time_s);
    for (long count = std::lround(interval_s / to_seconds(sample_period)); count > 1; --count) {
      driver.advance_period(nullptr);
    }
    // A relay that is not armed stays closed, which would pass for a correct result.
    if (sample.time_s == recording.front().time_s && !driver.is_armed()) {
      throw std::logic_error("the replayed relay has no fresh table at the first recorded sample");
    }
    if (driver.advance_period(&sample)) {
      return sample.time_s;
    }
  }
  check_resolution(recording, options_);
  return std::nullopt;
}

}  // namespace zomara
