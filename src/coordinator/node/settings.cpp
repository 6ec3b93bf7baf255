#include "coordinator/node/settings.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "common/core/error.hpp"
#include "coordinator/tables/ranking.hpp"
#include "coordinator/tables/shadow_settings.hpp"
#include "relay/decision/fixed_stages.hpp"

namespace zomara {
namespace {

constexpr double max_continuity_price = 1e9;
constexpr double max_period_s = 366 * 24 * 3600;

/// A smaller shortfall of the fixed stages is rounding.
constexpr double min_shortfall_mw = 0.05;

/// 0 is always valid.
void validate_range(std::string_view name, std::optional<double> value, double minimum,
                    double maximum) {
  if (value && *value != 0 && !(*value >= minimum && *value <= maximum)) {
    throw InputError("{} must be {}from {:.0f} to {:.0f}, got {}", name, minimum > 0 ? "0 or " : "",
                     minimum, maximum, *value);
  }
}

void validate_change(const Grid& grid, const SettingsChange& change) {
  validate_range("continuity_price", change.continuity_price, 0, max_continuity_price);
  validate_range("inhibit_duration_s", change.inhibit_duration_s, min_period_s, max_period_s);
  validate_range("rotation_period_s", change.rotation_period_s, min_period_s, max_period_s);
  validate_range("reserve_credit", change.reserve_credit, 0, 1);
  if (change.continuity_price && change.should_reset_price) {
    throw InputError("continuity_price and should_reset_price exclude each other");
  }
  const bool has_feeder_field = change.continuity_price || change.should_reset_price ||
                                change.is_protected || change.inhibit_duration_s;
  if (has_feeder_field == change.feeders.empty()) {
    throw InputError(
        "feeders must be given with, and only with, continuity_price, should_reset_price, "
        "is_protected or inhibit_duration_s");
  }
  if (!has_feeder_field && !change.should_rotate && !change.rotation_period_s &&
      !change.reserve_credit && !change.is_armed && change.units.empty()) {
    throw InputError("the change sets no field");
  }
  if (change.is_armed.has_value() == change.units.empty()) {
    throw InputError("units must be given with, and only with, is_armed");
  }
  for (const std::uint32_t unit : change.units) {
    if (const Unit& row = grid.units.at(unit); row.control == UnitControl::none) {
      throw InputError("unit {} has no armed_for in units.csv", row.name);
    }
  }
  for (const FeederId feeder : change.feeders) {
    if (to_index(feeder) >= grid.feeders.size()) {
      throw InputError("feeder index {} is outside the grid, which has {} feeders",
                       to_index(feeder), grid.feeders.size());
    }
  }
}

GridTime get_block_end(const stored::FeederSettings& settings) {
  return settings.is_protected() ? GridTime::max() : to_grid_time(settings.inhibited_until_ns());
}

void apply_feeder_fields(const SettingsChange& change, GridTime now,
                         stored::FeederSettings& settings) {
  const GridTime previous_block_end = get_block_end(settings);
  if (change.continuity_price) {
    settings.set_continuity_price(*change.continuity_price);
  }
  if (change.should_reset_price) {
    settings.clear_continuity_price();
  }
  if (change.is_protected) {
    settings.set_is_protected(*change.is_protected);
  }
  if (change.inhibit_duration_s) {
    settings.set_inhibited_until_ns(to_nanoseconds(now + from_seconds(*change.inhibit_duration_s)));
  }
  if (get_block_end(settings) > previous_block_end) {
    settings.set_block_extended_ns(to_nanoseconds(now));
  }
}

void apply_unit_fields(const SettingsChange& change, stored::Settings& settings) {
  for (const bool is_armed : {true, false}) {
    auto& listed = is_armed ? *settings.mutable_armed_units() : *settings.mutable_disarmed_units();
    std::set<std::uint32_t> units(listed.begin(), listed.end());
    for (const std::uint32_t unit : change.units) {
      if (change.is_armed == is_armed) {
        units.insert(unit);
      } else {
        units.erase(unit);
      }
    }
    listed.Assign(units.begin(), units.end());
  }
}

stored::Settings apply_change(stored::Settings settings, const SettingsChange& change,
                              GridTime now) {
  std::map<std::uint32_t, stored::FeederSettings> overrides;
  for (const stored::FeederSettings& feeder : settings.feeders()) {
    overrides[feeder.feeder()] = feeder;
  }
  for (const FeederId feeder : change.feeders) {
    apply_feeder_fields(change, now, overrides[to_index(feeder)]);
  }
  settings.clear_feeders();
  for (auto& [index, feeder] : overrides) {
    feeder.set_feeder(index);
    if (to_grid_time(feeder.inhibited_until_ns()) <= now) {
      feeder.clear_inhibited_until_ns();
    }
    if (feeder.has_continuity_price() || feeder.is_protected() ||
        feeder.inhibited_until_ns() != 0) {
      *settings.add_feeders() = feeder;
    }
  }
  apply_unit_fields(change, settings);
  settings.set_revision(settings.revision() + 1);
  settings.set_rotation_count(settings.rotation_count() + (change.should_rotate ? 1 : 0));
  settings.set_rotation_period_s(
      static_cast<std::uint32_t>(change.rotation_period_s.value_or(settings.rotation_period_s())));
  settings.set_reserve_credit(change.reserve_credit.value_or(settings.reserve_credit()));
  return settings;
}

std::size_t count_moved_feeders(const Ranking& before, const Ranking& after) {
  std::size_t moved_count = 0;
  for (std::size_t index = 0; index < after.size(); ++index) {
    moved_count += before[index].feeder != after[index].feeder ? 1 : 0;
  }
  return moved_count;
}

bool is_blocked_by(const stored::Order* order, FeederId feeder) {
  return order != nullptr && std::ranges::binary_search(order->blocked_feeders(), to_index(feeder));
}

/// A relay blocks its fixed stage only on a table that was planned while the block was active, and
/// until the end that the block had then. An unheard relay may have restarted without its disk.
bool has_relay_received_block(const TableArchive& tables, FeederId feeder,
                              const stored::FeederSettings& overrides, const FeederStatus& relay,
                              GridTime now) {
  if (!relay.is_reporting(now) || tables.rows.empty()) {
    return false;
  }
  // A follower can lag behind the relay.
  const stored::TableRows* table = to_index(relay.table_version) > tables.get_newest_version()
                                       ? &tables.rows.back()
                                       : tables.find_recent_rows(relay.table_version);
  if (table == nullptr || table->header().planned_ns() <= overrides.block_extended_ns()) {
    return false;
  }
  const GridTime planned_time = to_grid_time(table->header().planned_ns());
  return is_blocked_by(
      tables.find_order(get_active_order(table->header(), planned_time).order_id()), feeder);
}

}  // namespace

bool is_blocked_by_active_order(const TableArchive& tables, FeederId feeder, GridTime now) {
  return !tables.rows.empty() &&
         is_blocked_by(
             tables.find_order(get_active_order(tables.rows.back().header(), now).order_id()),
             feeder);
}

BlockState get_block_state(const CommittedState& state, FeederId feeder, const FeederStatus& relay,
                           GridTime now) {
  const stored::FeederSettings& overrides = get_overrides(state.settings, feeder);
  // Unless the active order and every later one block it, the feeder can still be shed.
  bool is_blocked_now = false;
  bool stays_blocked = true;
  for (auto order = state.tables.orders.rbegin(); order != state.tables.orders.rend(); ++order) {
    is_blocked_now = is_blocked_by(&*order, feeder);
    stays_blocked = stays_blocked && is_blocked_now;
    if (to_grid_time(order->activation_ns()) <= now) {
      break;
    }
  }
  if (get_block_end(overrides) <= now) {
    return is_blocked_now ? BlockState::ending : BlockState::none;
  }
  const bool expires_soon = get_block_end(overrides) <= now + activation_delay;
  if (!is_blocked_now || !(stays_blocked || expires_soon)) {
    return BlockState::pending;
  }
  return has_relay_received_block(state.tables, feeder, overrides, relay, now)
             ? BlockState::active
             : BlockState::unconfirmed;
}

SettingsPreview preview_settings(const Grid& grid, const SystemOptions& options,
                                 const CommittedState& state, const SettingsChange& change,
                                 GridTime now) {
  try {
    validate_change(grid, change);
  } catch (const InputError& error) {
    return {"invalid_settings", error.what()};
  }
  if (state.tables.rows.empty()) {
    return {"no_table", "No table has been committed yet."};
  }
  const stored::TableRows& table = state.tables.rows.back();
  const GridTime activation_time = now + activation_delay;
  SettingsPreview preview{.settings = apply_change(state.settings, change, now)};
  stored::Order old_order = compute_order(grid, state.settings, activation_time);
  add_shadowed_feeders(options, state.settings, old_order);
  const Ranking old_ranking = build_ranking(table, old_order);
  stored::Order new_order = compute_order(grid, preview.settings, activation_time);
  const double unshadowed_mw = sum_armed_mw(build_ranking(table, new_order));
  add_shadowed_feeders(options, preview.settings, new_order);
  preview.ranking = build_ranking(table, new_order);
  preview.moved_feeder_count = count_moved_feeders(old_ranking, preview.ranking);
  wire::TableHeader header = table.header();
  header.set_reserve_credit(static_cast<float>(preview.settings.reserve_credit()));
  preview.credit_mw = get_credit_mw(header);

  // Settings outlast the present dispatch, so the largest unit counts at full output even while it
  // is offline. A change that blocks no further feeder cannot reduce coverage.
  const Unit& largest = *std::ranges::max_element(grid.units, {}, &Unit::max_mw);
  const double armed_mw = sum_armed_mw(preview.ranking);
  // A fleet that is still being commissioned is checked as it will be once it is armed.
  const bool is_commissioned = sum_armed_mw(old_ranking) >= largest.max_mw;
  const bool adds_block =
      !std::ranges::includes(old_order.blocked_feeders(), new_order.blocked_feeders());
  const auto compute_shortfall_mw = [&](const stored::Order& order) {
    return compute_stage_shortfall_mw(
        grid, options, std::span(order.blocked_feeders().data(), order.blocked_feeders().size()));
  };
  if ((is_commissioned ? armed_mw : unshadowed_mw) < largest.max_mw && adds_block) {
    preview.refusal_reason = "largest_unit_uncovered";
    preview.message = fmt::format("The change leaves {:.1f} MW armed, and {} can produce {:g} MW.",
                                  armed_mw, largest.name, largest.max_mw);
  } else if (const double shortfall_mw = adds_block ? compute_shortfall_mw(new_order) : 0;
             shortfall_mw > min_shortfall_mw && shortfall_mw > compute_shortfall_mw(old_order)) {
    preview.refusal_reason = "largest_unit_uncovered";
    preview.message = fmt::format(
        "The change blocks {:.1f} MW of peak load that the fixed stages need for the largest trip. "
        "Block fewer feeders, or set sheddable to false in feeders.csv, which reassigns the "
        "stages.",
        shortfall_mw);
  } else if (change.is_armed && change.feeders.empty()) {
    preview.message = fmt::format("The units are {} from the next table.",
                                  *change.is_armed ? "armed" : "disarmed");
  } else {
    preview.message = fmt::format(
        "Feeders that change rank: {}. Armed load: {:.1f} MW. The change is active within 35 s.",
        preview.moved_feeder_count, armed_mw);
  }
  return preview;
}

}  // namespace zomara
