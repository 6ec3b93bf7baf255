// One concentrator's work in the half second after the largest unit trips. A simulated fleet
// records that concentrator's inputs, and the benchmark replays them. Sockets are not included.

#include <variant>

#include <benchmark/benchmark.h>

#include "common/protocol/model_transfer.hpp"
#include "common/protocol/routing.hpp"
#include "concentrator/reports/concentrator.hpp"
#include "sim/plant/plant.hpp"
#include "support/modelled_grid.hpp"
#include "support/table_rows.hpp"

namespace zomara {
namespace {

constexpr GridTime start_time{1000s};
constexpr GridTime trip_time = start_time + 2007ms;
constexpr GridTime end_time = trip_time + 500ms;
constexpr NodeId coordinator_id{Role::coordinator, 0};

/// A message, or without one the reports that precede a timer call.
struct Input {
  Now now;
  NodeId sender;
  std::shared_ptr<const wire::Message> message;
  ReportBatch batch;
};

void apply_input(const Input& input, Concentrator& concentrator, Outbox& outbox) {
  if (input.message) {
    concentrator.handle_message(input.now, input.sender, *input.message, outbox);
  } else {
    concentrator.handle_reports(input.now, input.batch);
    concentrator.handle_timer(input.now, outbox);
  }
}

/// The plant and every concentrator are real. Relays only report and follow rounds.
class RecordedFleet {
 public:
  RecordedFleet(std::size_t relay_count, std::uint32_t concentrator_count)
      : grid(load_grid({}, relay_count)),
        counts{.concentrator_count = concentrator_count},
        plant_(grid, {.output_mw = grid.dispatches[0].output_mw}, start_time),
        is_commanded_(relay_count) {
    for (std::uint32_t index = 0; index < concentrator_count; ++index) {
      concentrators_.emplace_back(grid, SystemOptions(), counts, index);
    }
    send_table();
    plant_.schedule_event(trip_time, UnitTrip{UnitId{0}});
    while (now_.grid < end_time) {
      std::vector<ReportBatch> batches(concentrator_count);
      now_ = {now_.monotonic + Concentrator::timer_period, now_.grid + Concentrator::timer_period};
      if (now_.grid > plant_.get_time() + sample_period) {
        plant_.advance_sample();
        add_reports(batches);
      }
      for (std::uint32_t index = 0; index < concentrator_count; ++index) {
        deliver_input(index, {.now = now_, .batch = std::move(batches[index])});
      }
    }
  }

  std::size_t count_openings() const { return plant_.get_record().breakers.size(); }

  Grid grid;
  ServerCounts counts;
  std::vector<Input> inputs;  ///< Of concentrator 0.

 private:
  /// The prime multiplier spreads consecutive ranks over the substations.
  std::uint32_t get_rank(FeederId feeder) const {
    return 1 + std::uint64_t{to_index(feeder)} * 7919 % grid.feeders.size();
  }

  void send_table() {
    static const ModelledGrid modelled;
    const auto header = modelled.make_header(start_time);
    models_ = std::vector<ChunkedModel>(modelled.contents.begin(), modelled.contents.end());
    for (const Substation& substation : grid.substations) {
      wire::TableSlice slice;
      *slice.mutable_header() = *header;
      slice.set_model_hash(models_[to_index(substation.bus)].get_hash());
      for (const FeederId feeder : substation.feeders) {
        wire::TableRow& row = *slice.add_rows() =
            make_armed_row(to_index(feeder), get_rank(feeder), 0);
        row.set_load_mw(static_cast<float>(plant_.get_feeder_mw(feeder)));
      }
      if (!substation.feeders.empty()) {
        const auto message = std::make_shared<wire::Message>();
        message->mutable_table_slice()->set_slice(slice.SerializeAsString());
        for (std::uint32_t index = 0; index < counts.concentrator_count; ++index) {
          deliver_input(index, {now_, coordinator_id, message});
        }
      }
    }
  }

  void add_reports(std::vector<ReportBatch>& batches) const {
    for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
      const Feeder& feeder = grid.feeders[index];
      const Sample& sample = plant_.get_samples()[index];
      const BreakerState breaker = sample.breakers[feeder.breaker_index];
      const Readiness closed_readiness =
          is_commanded_[index] ? Readiness::opening : Readiness::connected;
      Report report{
          .sample_time = sample.time,
          .feeder = to_id<FeederId>(index),
          .frequency_hz = static_cast<float>(sample.frequency_hz),
          .voltage_pu = static_cast<float>(sample.voltage_pu),
          .load_mw = static_cast<float>(sample.load_mw),
          .sampled_load_mw = static_cast<float>(sample.load_mw),
          .breaker = breaker,
          .movement_count = 0,
          .protection = {0, breaker.is_open ? Readiness::unable : closed_readiness, true}};
      for (std::size_t bit = 0; bit < sample.breakers.size(); ++bit) {
        report.protection.open_breakers |= std::uint64_t{sample.breakers[bit].is_open} << bit;
        *report.movement_count += count_movements(sample.breakers[bit]);
      }
      const ConcentratorPair pair =
          get_concentrators(grid[feeder.substation], counts.concentrator_count);
      batches[get_report_destination(pair, feeder.breaker_index, sample.time).index]
          .reports.push_back(report);
    }
  }

  void deliver_input(std::uint32_t index, Input input) {
    Outbox outbox;
    apply_input(input, concentrators_[index], outbox);
    if (index == 0) {
      inputs.push_back(std::move(input));
    }
    for (const auto& [destination, message, fragment] : outbox) {
      if (destination.role == Role::concentrator) {
        deliver_input(destination.index, {now_, {Role::concentrator, index}, message});
      } else if (message->has_incident_summary()) {
        follow_round(FeederId{destination.index}, message->incident_summary().round());
      } else if (message->has_model_request()) {
        send_model(index, message->model_request());
      }
    }
  }

  void send_model(std::uint32_t index, const wire::ModelRequest& request) {
    Outbox chunks;
    std::ranges::find(models_, request.hash(), &ChunkedModel::get_hash)
        ->answer_request({}, request, chunks);
    for (const OutgoingMessage& chunk : chunks) {
      deliver_input(index, {now_, coordinator_id, chunk.message});
    }
  }

  void follow_round(FeederId feeder, const wire::ShedRound& round) {
    if (get_rank(feeder) <= round.rank() && !is_commanded_[to_index(feeder)]) {
      is_commanded_[to_index(feeder)] = true;
      plant_.command_breaker(now_.grid, {.feeder = feeder, .expiry = end_time});
    }
  }

  Now now_{MonotonicTime(1s), start_time};
  Plant plant_;
  std::vector<bool> is_commanded_;
  std::vector<ChunkedModel> models_;  ///< By bus.
  std::vector<Concentrator> concentrators_;
};

void replay_incident(benchmark::State& state) {
  const std::int64_t fleet_size = state.range(1);
  const RecordedFleet fleet(fleet_size, 2 * fleet_size / state.range(0));
  if (fleet.count_openings() == 0) {
    return state.SkipWithError("the recorded fleet shed nothing");
  }
  Duration longest_call = Duration::max();  // The least over the iterations, to exclude preemption.
  for ([[maybe_unused]] const auto iteration : state) {
    Concentrator concentrator(fleet.grid, {}, fleet.counts, 0);
    Outbox outbox;
    Duration total{};
    Duration longest{};
    for (const Input& input : fleet.inputs) {
      const MonotonicTime call_time = std::chrono::steady_clock::now();
      apply_input(input, concentrator, outbox);
      outbox.clear();
      if (const Duration elapsed = std::chrono::steady_clock::now() - call_time;
          input.now.grid > trip_time) {
        total += elapsed;
        longest = std::max(longest, elapsed);
      }
    }
    state.SetIterationTime(to_seconds(total));
    longest_call = std::min(longest_call, longest);
  }
  state.counters["longest_call_ms"] = 1000 * to_seconds(longest_call);
  state.counters["openings"] = fleet.count_openings();
  state.counters["peer_messages"] = std::ranges::count_if(fleet.inputs, [](const Input& input) {
    return input.now.grid > trip_time && input.message && input.message->has_fact_update();
  });
}

BENCHMARK(replay_incident)
    ->ArgNames({"shard", "fleet"})
    ->ArgsProduct({{3125}, {6250, 12'500, 25'000, 50'000}})
    ->ArgsProduct({{6250, 12'500, 25'000}, {50'000}})
    ->Iterations(10)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace zomara
