#include "relay/node/switch_order.hpp"

#include <algorithm>

#include "common/core/dead_bus.hpp"

namespace zomara {
namespace {

constexpr Duration max_sample_age = 100ms;
constexpr Duration command_lifetime = 100ms;
constexpr Duration min_steady_time = 1s;

}  // namespace

std::optional<BreakerCommand> make_switch_command(GridTime now, const wire::SwitchOrder& order,
                                                  const SwitchConditions& conditions) {
  const GridTime expiry = to_grid_time(order.expiry_ns());
  const bool is_current =
      now < expiry && conditions.sample_time >= now - max_sample_age - conditions.sample_delay &&
      conditions.is_breaker_known && order.operation_count() == conditions.breaker.operation_count;
  const bool is_cause_permitted =
      conditions.unobserved_until < to_grid_time(order.named_ns()) &&
      conditions.opening_cause != wire::CAUSE_EXTERNAL &&
      (conditions.opening_cause != wire::CAUSE_UNKNOWN || !order.is_cause_unconfirmed());
  // A relay without measurements relies on the fleet's, as it does for a round.
  const bool is_steady = !conditions.is_frequency_measured ||
                         now - conditions.steady_since.value_or(now) >= min_steady_time;
  const bool may_close = is_cause_permitted && !conditions.has_incident && is_steady &&
                         !(conditions.voltage_pu < dead_bus_voltage_pu);
  const bool may_open = conditions.is_sheddable &&
                        (order.requires_dead_bus() ? conditions.voltage_pu < dead_bus_voltage_pu
                                                   : !conditions.is_sizing_loss);
  if (!is_current || !(order.is_close() ? may_close : may_open)) {
    return std::nullopt;
  }
  return BreakerCommand{
      .feeder = FeederId{order.feeder()},
      .operation = order.is_close() ? BreakerOperation::close : BreakerOperation::open,
      .mode = TripMode::operator_command,
      .operation_count = order.operation_count(),
      .expiry = std::min(expiry, now + command_lifetime),
      .may_close_unobserved = order.is_close() && conditions.unobserved_until.has_value(),
  };
}

}  // namespace zomara
