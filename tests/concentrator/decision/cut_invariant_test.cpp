// Tests the ledger, the reservation, the selection and the merging of rounds together, against
// relays that fail at random and otherwise keep the cut-off contract.

#include <numeric>

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "common/core/random.hpp"
#include "common/input/grid_files.hpp"
#include "concentrator/decision/rank_selection.hpp"
#include "concentrator/decision/silent_reservation.hpp"
#include "model/signatures/cut_off_contract.hpp"
#include "support/table_rows.hpp"

namespace zomara {
namespace {

constexpr SampleIndex onset_index = 5000;
constexpr std::size_t substation_count = 8;
constexpr std::uint64_t order_id = 1;

enum class Fault : std::uint8_t { none, stopped, isolated, inbound, outbound, stuck };

struct ModelRelay {
  FeederId feeder{};
  std::uint32_t rank = 0;
  float load_mw = 0;
  double position_mw = 0;
  Fault fault = Fault::none;
  SampleIndex fault_start = 0;
  SampleIndex fault_end = 0;
  SampleIndex summary_index = 0;  ///< Of the newest summary that it has received.
  std::optional<SampleIndex> command_index;
  SampleIndex opening_index = std::numeric_limits<SampleIndex>::max();

  Fault get_fault(SampleIndex index) const {
    return index >= fault_start && index < fault_end ? fault : Fault::none;
  }
  bool can_send(SampleIndex index) const {
    const Fault present = get_fault(index);
    return present == Fault::none || present == Fault::inbound || present == Fault::stuck;
  }
  bool can_receive(SampleIndex index) const {
    const Fault present = get_fault(index);
    return present == Fault::none || present == Fault::outbound || present == Fault::stuck;
  }
};

/// Two concentrators take turns. Each loses readings of its own, and has every round of the other.
class ModelFleet {
 public:
  ModelFleet(const Grid& grid, std::uint64_t seed, double deficit_mw)
      : grid_(grid), random_(seed, 0), deficit_mw_(deficit_mw), ledgers_(2, {grid, {}}) {
    for (const Substation& substation : std::span(grid.substations).first(substation_count)) {
      for (const FeederId feeder : substation.feeders) {
        relays_.push_back(draw_relay(feeder));
      }
    }
    std::vector<std::size_t> ranking(relays_.size());
    std::iota(ranking.begin(), ranking.end(), 0);
    random_.shuffle(ranking);
    auto slice = std::make_shared<wire::TableSlice>();
    slice->mutable_header()->add_orders()->set_order_id(order_id);
    double preceding_mw = 0;
    for (const std::size_t index : ranking) {
      ModelRelay& relay = relays_[index];
      relay.rank = slice->rows_size() + 1;
      relay.position_mw = preceding_mw + relay.load_mw / 2;
      preceding_mw += relay.load_mw;
      (*slice->add_rows() = make_armed_row(to_index(relay.feeder), relay.rank, 0))
          .set_load_mw(relay.load_mw);
    }
    for (ShedLedger& ledger : ledgers_) {
      ledger.add_rows(slice);
    }
  }

  void advance_sample(SampleIndex index) {
    send_readings(index);
    if (index >= onset_index + 2) {
      plan_round(index, ledgers_[index % 2]);
      follow_summary(index);
    }
  }

  double sum_open_mw(SampleIndex index) const {
    double mw = 0;
    for (const ModelRelay& relay : relays_) {
      mw += relay.opening_index <= index ? relay.load_mw : 0;
    }
    return mw;
  }

 private:
  /// The first relay of each substation is healthy, so every breaker is read.
  ModelRelay draw_relay(FeederId feeder) {
    ModelRelay relay{.feeder = feeder,
                     .load_mw = static_cast<float>(1 + 2 * random_.draw_uniform())};
    if (grid_[feeder].breaker_index > 0 && random_.draw_bernoulli(0.4)) {
      relay.fault = to_id<Fault>(1 + random_.draw_index(5));
      relay.fault_start = onset_index - 70 + draw_count(140);
      relay.fault_end = relay.fault_start + 1 + draw_count(random_.draw_bernoulli(0.5) ? 40 : 400);
    }
    return relay;
  }

  SampleIndex draw_count(std::size_t end) {
    return static_cast<SampleIndex>(random_.draw_index(end));
  }

  void send_readings(SampleIndex index) {
    auto relay = relays_.begin();
    for (std::uint32_t substation = 0; substation < substation_count; ++substation) {
      wire::SubstationReading reading;
      reading.set_substation(substation);
      reading.set_sample_index(index);
      for (const FeederId feeder : grid_.substations[substation].feeders) {
        add_report(*relay++, std::uint64_t{1} << grid_[feeder].breaker_index, index, reading);
      }
      // Neither concentrator loses two readings of a substation in a row.
      for (SampleIndex receiver = 0; receiver < std::ssize(ledgers_); ++receiver) {
        if (index % 2 == receiver || !random_.draw_bernoulli(0.1)) {
          ledgers_[receiver].add_reading(to_sample_time(index) + 4ms, reading);
        }
      }
    }
  }

  static void add_report(const ModelRelay& relay, std::uint64_t breaker, SampleIndex index,
                         wire::SubstationReading& reading) {
    const bool is_open = relay.opening_index <= index;
    reading.set_open_breakers(reading.open_breakers() | (is_open ? breaker : 0));
    if (!relay.can_send(index)) {
      return;
    }
    reading.set_reporters(reading.reporters() | breaker);
    if (!relay.command_index) {
      reading.set_operable_breakers(reading.operable_breakers() | breaker);
      reading.set_connected_breakers(reading.connected_breakers() |
                                     (index - relay.summary_index <= 6 ? breaker : 0));
    } else if (!is_open && index - *relay.command_index <= 6) {
      reading.set_commanded_breakers(reading.commanded_breakers() | breaker);
    }
  }

  void plan_round(SampleIndex index, const ShedLedger& ledger) {
    const GridTime now = to_sample_time(index) + 5ms;
    const std::vector<LedgerEntry> entries = ledger.list_entries(now, order_id, onset_index);
    const IncidentDeficit incident{.last_index = onset_index, .released_mw = deficit_mw_};
    const std::optional<CutSelection> selection = select_rank(
        entries,
        {.target_mw = deficit_mw_,
         .limit_mw = add_tolerance(deficit_mw_),
         .reach_mw =
             reserve_silent_load(index, 780, incident, entries, ShedSchedule({})).reach_mw});
    if (!selection || (now < to_grid_time(summary_.round().expiry_ns()) &&
                       selection->rank < summary_.round().rank())) {
      return;
    }
    summary_ = make_summary(*selection);
    summary_.mutable_round()->set_order_id(order_id);
    summary_.mutable_round()->set_expiry_ns(to_nanoseconds(now + 65ms));
    excluded_ = selection->excluded;
    for (ShedLedger& receiver : ledgers_) {
      receiver.add_round(now, summary_);
      receiver.set_summary_start(to_sample_time(onset_index + 2));
    }
  }

  void follow_summary(SampleIndex index) {
    const bool is_live = to_sample_time(index) + 6ms < to_grid_time(summary_.round().expiry_ns());
    for (ModelRelay& relay : relays_) {
      relay.summary_index = relay.can_receive(index) ? index : relay.summary_index;
      const bool follows_round = relay.can_receive(index) && is_live &&
                                 relay.rank <= summary_.round().rank() &&
                                 !std::ranges::binary_search(excluded_, relay.feeder);
      const bool opens_alone = relay.get_fault(index) != Fault::stopped &&
                               index - relay.summary_index > 6 &&
                               index - onset_index >= CutOffContract::urgent_overdue_count &&
                               index - onset_index < CutOffContract::held_count &&
                               relay.position_mw < CutOffContract::reach_share * deficit_mw_ &&
                               random_.draw_bernoulli(0.03);
      if (!relay.command_index && (follows_round || opens_alone)) {
        relay.command_index = index;
        if (relay.get_fault(index) != Fault::stuck) {
          relay.opening_index = index + 3 + draw_count(3);
        }
      }
    }
  }

  const Grid& grid_;
  Random random_;
  double deficit_mw_;
  std::vector<ShedLedger> ledgers_;
  std::vector<ModelRelay> relays_;  ///< By substation and breaker.
  wire::IncidentSummary summary_;
  std::vector<FeederId> excluded_;
};

RC_GTEST_PROP(CutInvariant, WhatOpensStaysWithinTheToleranceAndCompletesTheCut, ()) {
  static const Grid grid = load_grid();
  const double deficit_mw = *rc::gen::resize(100, rc::gen::inRange(10, 100));
  ModelFleet fleet(grid, *rc::gen::resize(100, rc::gen::arbitrary<std::uint64_t>()), deficit_mw);
  const SampleIndex end_index = onset_index + count_samples(4s);
  for (SampleIndex index = onset_index - 80; index <= end_index; ++index) {
    fleet.advance_sample(index);
  }
  RC_ASSERT(fleet.sum_open_mw(end_index) <= add_tolerance(deficit_mw));
  RC_ASSERT(!is_under_shed(fleet.sum_open_mw(end_index), deficit_mw));
}

}  // namespace
}  // namespace zomara
