#include "coordinator/node/table_slices.hpp"

#include <algorithm>
#include <limits>

#include "common/protocol/armed_units.hpp"
#include "common/protocol/routing.hpp"
#include "common/protocol/unit_levels.hpp"
#include "coordinator/node/model_library.hpp"
#include "coordinator/tables/ranking.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {
namespace {

/// Leaves space for the signature, the coordinator's index and the field headers.
constexpr std::size_t max_slice_size = max_message_size - 80;
constexpr std::size_t row_overhead_size = 3;

/// A concentrator needs three readings of a bus at each sample, and gets every second report. This
/// many relays leave enough after the loss of a substation.
constexpr std::size_t prompt_relays_per_bus = 16;

/// Each feeder's position in one order, by feeder.
using Positions = std::vector<wire::RankPosition>;

Positions compute_positions(const SystemOptions& options, const stored::TableRows& table,
                            const stored::Order& order) {
  const Ranking ranking = build_ranking(table, order);
  Positions positions(table.rows_size());
  std::uint32_t rank = 0;
  double counted_mw = 0;
  double counted_or_shadowed_mw = 0;
  for (const RankedFeeder& entry : ranking) {
    const double preceding_mw = entry.shadow_state ? counted_or_shadowed_mw : counted_mw;
    wire::RankPosition& position = positions[to_index(entry.feeder)];
    position.set_rank(++rank);
    position.set_preceding_mw(static_cast<float>(preceding_mw));
    position.set_is_shadowed(entry.shadow_state.has_value());
    counted_mw += entry.get_counted_mw();
    counted_or_shadowed_mw += entry.get_counted_mw() + entry.get_shadowed_mw();
  }
  for (const std::uint32_t feeder : order.blocked_feeders()) {
    positions[feeder].set_is_blocked(true);
  }
  // Feeders that were added to feeders.csv after this order.
  for (std::size_t index = ranking.size(); index < positions.size(); ++index) {
    positions[index].set_rank(++rank);
    positions[index].set_is_blocked(true);
    positions[index].set_is_shadowed(options.start_in_shadow);
  }
  return positions;
}

/// Returns when the block that the active order puts on `row` ends, or 0 if there is none.
std::int64_t get_block_end_ns(const wire::TableHeader& header, const wire::TableRow& row,
                              const stored::Settings& settings) {
  const GridTime planned_time = to_grid_time(header.planned_ns());
  auto index =
      static_cast<int>(get_active_order(header, planned_time).version() - header.version());
  if (!row.positions(index).is_blocked()) {
    return 0;
  }
  for (; index < row.positions_size(); ++index) {
    if (!row.positions(index).is_blocked()) {
      return header.orders(index).activation_ns();
    }
  }
  const std::int64_t earliest_end_ns = to_nanoseconds(planned_time + activation_delay);
  const stored::FeederSettings& overrides = get_overrides(settings, FeederId{row.feeder()});
  return overrides.is_protected() ? std::numeric_limits<std::int64_t>::max()
                                  : std::max(overrides.inhibited_until_ns(), earliest_end_ns);
}

/// Returns, by feeder, the relays that are woken first. The relays of one bus measure nearly the
/// same trace, so a few suffice. Those of the highest ranks have no breaker to open meanwhile.
std::vector<bool> select_lead_relays(const Grid& grid, const stored::TableRows& table,
                                     const Positions& positions) {
  constexpr std::size_t lead_relays_per_bus = 2;
  std::vector<std::vector<int>> feeders_by_bus(grid.buses.size());
  for (int feeder = 0; feeder < table.rows_size(); ++feeder) {
    feeders_by_bus[to_index(grid.feeders[feeder].bus)].push_back(feeder);
  }
  std::vector<bool> is_lead(table.rows_size());
  for (std::vector<int>& feeders : feeders_by_bus) {
    const auto end = feeders.begin() + std::min(feeders.size(), lead_relays_per_bus);
    std::ranges::partial_sort(feeders, end, std::greater(), [&](int feeder) {
      const FeederRow row = decode_row(table.rows(feeder));
      return std::tuple(!row.is_estimated, row.load_mw != 0, positions[feeder].rank());
    });
    std::for_each(feeders.begin(), end, [&](int feeder) { is_lead[feeder] = true; });
  }
  return is_lead;
}

/// Builds one row at a time in the same message, so a table needs no allocation for each feeder.
class RowBuilder {
 public:
  RowBuilder(const Grid& grid, const SystemOptions& options, const CommittedState& state)
      : grid_(grid), table_(state.tables.rows.back()), state_(state) {
    for (const wire::OrderHeader& order : table_.header().orders()) {
      orders_.push_back(
          compute_positions(options, table_, *state.tables.find_order(order.order_id())));
    }
    is_lead_ = select_lead_relays(grid, table_, orders_.front());
  }

  /// The result is valid until the next call.
  const wire::TableRow& build_row(std::uint32_t feeder, const FeederStatus& report) {
    const FeederRow planned = decode_row(table_.rows(static_cast<int>(feeder)));
    const Duration lead = report.report_time - to_grid_time(table_.header().measured_ns());
    row_.clear_positions();
    for (const Positions& positions : orders_) {
      *row_.add_positions() = positions[feeder];
    }
    row_.set_feeder(feeder);
    row_.set_state(planned.state);
    row_.set_load_mw(static_cast<float>(planned.load_mw));
    row_.set_echo_boot_id(to_index(report.boot_id));
    row_.set_echo_monotonic_ns(to_nanoseconds(report.relay_time));
    row_.set_oldest_input_lead_ms(
        std::chrono::ceil<std::chrono::milliseconds>(std::max(lead, Duration::zero())).count());
    row_.set_blocked_until_ns(get_block_end_ns(table_.header(), row_, state_.settings));
    row_.set_shadow_trip_ns(to_nanoseconds(state_.shadow_trip_times[feeder]));
    row_.set_is_lead(is_lead_[feeder]);
    row_.set_is_unsheddable(planned.state != wire::FEEDER_DISARMED &&
                            !grid_.feeders[feeder].is_sheddable);
    return row_;
  }

  bool is_reporting(FeederId feeder) const {
    return std::cmp_less(to_index(feeder), table_.rows_size()) &&
           !decode_row(table_.rows(static_cast<int>(to_index(feeder)))).is_estimated;
  }

 private:
  const Grid& grid_;
  const stored::TableRows& table_;
  const CommittedState& state_;
  std::vector<Positions> orders_;
  std::vector<bool> is_lead_;
  wire::TableRow row_;
};

/// A host's substations are consecutive. In that order its relays would all verify their slices at
/// once, which takes as long as several samples.
std::vector<std::reference_wrapper<const Substation>> interleave_substations(const Grid& grid) {
  constexpr std::size_t stride = 32;
  std::vector<std::reference_wrapper<const Substation>> substations;
  for (std::size_t first = 0; first < stride; ++first) {
    for (std::size_t index = first; index < grid.substations.size(); index += stride) {
      substations.emplace_back(grid.substations[index]);
    }
  }
  return substations;
}

void send_slice(const CoordinatorConfig& config, const wire::TableSlice& slice, Outbox& outbox) {
  auto message = std::make_shared<wire::Message>();
  wire::SignedTableSlice& signed_slice = *message->mutable_table_slice();
  signed_slice.set_slice(slice.SerializeAsString());
  signed_slice.set_coordinator(config.index);
  signed_slice.set_signature(config.sign(SignatureKind::table_slice, signed_slice.slice()));
  send_to_each(list_node_ids(Role::concentrator, config.server_counts.concentrator_count), message,
               outbox);
}

/// It is sent twice, against loss.
void send_unit_levels(const CoordinatorConfig& config, const stored::TableRows& table,
                      Outbox& outbox) {
  auto message = std::make_shared<wire::Message>();
  wire::UnitLevels& levels = *message->mutable_unit_levels();
  levels.set_planned_ns(table.header().planned_ns());
  const UnitState units = read_unit_state(table);
  for (std::size_t unit = 0; unit < std::min(units.output_mw.size(), config.grid->units.size());
       ++unit) {
    levels.add_levels(encode_unit_level(
        units.is_online(unit) ? std::optional(units.output_mw[unit]) : std::nullopt,
        config.grid->units[unit].max_mw));
  }
  for (int copy = 0; copy < 2; ++copy) {
    send_to_each(list_node_ids(Role::concentrator, config.server_counts.concentrator_count),
                 message, outbox);
  }
}

}  // namespace

void send_table(const CoordinatorConfig& config, const CommittedState& state,
                const std::vector<FeederStatus>& reports, const ModelSet* models, Outbox& outbox) {
  if (state.tables.rows.back().has_units()) {
    send_unit_levels(config, state.tables.rows.back(), outbox);
  }
  RowBuilder builder(*config.grid, config.options, state);
  wire::TableSlice slice;
  *slice.mutable_header() = state.tables.rows.back().header();
  pack_armed_units(*slice.mutable_header());
  std::vector<std::size_t> relay_counts(config.grid->buses.size());
  for (const Substation& substation : interleave_substations(*config.grid)) {
    std::size_t& relay_count = relay_counts[to_index(substation.bus)];
    slice.set_is_redundant(relay_count >= prompt_relays_per_bus);
    relay_count += std::ranges::count_if(
        substation.feeders, [&](FeederId feeder) { return builder.is_reporting(feeder); });
    slice.set_model_hash(models == nullptr ? pending_model_hash
                                           : models->models[to_index(substation.bus)].get_hash());
    for (auto feeder = substation.feeders.begin(); feeder != substation.feeders.end();) {
      slice.clear_rows();
      std::size_t slice_size = slice.ByteSizeLong();
      for (; feeder != substation.feeders.end(); ++feeder) {
        const wire::TableRow& row =
            builder.build_row(to_index(*feeder), reports[to_index(*feeder)]);
        slice_size += row.ByteSizeLong() + row_overhead_size;
        if (slice_size > max_slice_size && slice.rows_size() > 0) {
          break;
        }
        *slice.add_rows() = row;
      }
      send_slice(config, slice, outbox);
    }
  }
}

}  // namespace zomara
