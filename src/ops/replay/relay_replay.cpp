#include "ops/replay/relay_replay.hpp"

#include <algorithm>

#include "common/core/error.hpp"
#include "common/protocol/model_transfer.hpp"
#include "ops/replay/steady_table.hpp"
#include "relay/decision/fixed_stages.hpp"
#include "relay/estimation/response_model.hpp"
#include "relay/node/relay.hpp"

namespace zomara {
namespace {

constexpr NodeId concentrator{Role::concentrator, 0};
constexpr Duration table_period = 1s;

std::vector<double> find_dispatch_mw(const Grid& grid, std::string_view name) {
  const auto index = find_by_name<std::size_t>(grid.dispatches, name);
  if (!index) {
    throw InputError("dispatch.csv: no dispatch is named \"{}\"", name);
  }
  return grid.dispatches[*index].output_mw;
}

FeederId find_cheapest_feeder(const Grid& grid) {
  const auto is_armed = [](const Feeder& feeder) {
    return feeder.is_sheddable && feeder.peak_mw > 0;
  };
  const auto cheapest = std::ranges::min_element(grid.feeders, {}, [&](const Feeder& feeder) {
    return std::pair(!is_armed(feeder), feeder.continuity_price);
  });
  if (cheapest == grid.feeders.end() || !is_armed(*cheapest)) {
    throw InputError("feeders.csv: no feeder is sheddable");
  }
  return to_id<FeederId>(cheapest - grid.feeders.begin());
}

RelayConfig make_config(const Grid& grid, FeederId feeder) {
  RelayConfig config{.feeder = feeder, .substation_feeders = grid[grid[feeder].substation].feeders};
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
  ReplayDriver(const Grid& grid, const std::vector<double>& output_mw, FeederId feeder,
               std::string_view model)
      : grid_(grid),
        output_mw_(output_mw),
        feeder_(feeder),
        model_(model),
        breakers_(grid[grid[feeder].substation].feeders.size()),
        relay_(make_config(grid, feeder), make_services(), boot_id, {}) {}

  /// Returns true if the relay has sent a trip command.
  bool deliver_sample(const RecordedSample& sample) {
    now_ = {now_.monotonic + sample_period, now_.grid + sample_period};
    RelayOutput output;
    relay_.handle_sample(now_,
                         {now_.grid, sample.frequency_hz, sample.voltage_pu,
                          grid_[feeder_].peak_mw * sample.voltage_pu, breakers_},
                         output);
    perform_output(output);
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
    *slice.mutable_header() = make_steady_header(grid_.units, output_mw_, now_.grid);
    slice.set_model_hash(model_.get_hash());
    wire::TableRow& row = *slice.add_rows();
    row.set_feeder(to_index(feeder_));
    row.set_state(wire::FEEDER_ARMED);
    row.set_load_mw(grid_[feeder_].peak_mw);
    row.add_positions()->set_rank(1);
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
        model_.answer_request(to_node(feeder_), item.message->model_request(), answers);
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
  const std::vector<double>& output_mw_;
  FeederId feeder_;
  ChunkedModel model_;
  std::vector<BreakerState> breakers_;
  Relay relay_;
  Now now_{MonotonicTime(1h), GridTime(1h)};
  bool has_command_ = false;
};

}  // namespace

RelayReplay::RelayReplay(Grid grid, std::string_view dispatch_name)
    : grid_(std::move(grid)),
      output_mw_(find_dispatch_mw(grid_, dispatch_name)),
      feeder_(find_cheapest_feeder(grid_)) {
  const std::uint64_t online_units = make_steady_header(grid_.units, output_mw_, {}).online_units();
  model_ = build_response_models(grid_, online_units, {})[to_index(grid_[feeder_].bus)];
}

std::optional<double> RelayReplay::find_opening_time_s(const Recording& recording) const {
  ReplayDriver driver(grid_, output_mw_, feeder_, model_);
  for (const RecordedSample& sample : prepend_steady_history(recording)) {
    // A relay that is not armed stays closed, which would pass for a correct result.
    if (sample.time_s == recording.front().time_s && !driver.is_armed()) {
      throw std::logic_error("the replayed relay has no fresh table at the first recorded sample");
    }
    if (driver.deliver_sample(sample)) {
      return sample.time_s;
    }
  }
  return std::nullopt;
}

}  // namespace zomara
