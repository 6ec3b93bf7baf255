#include "devices/goose/configuration.hpp"

#include <nlohmann/json.hpp>

#include "common/core/error.hpp"

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& node, const std::optional<Value>& value) {
    node = value ? json(*value) : json();
  }
  static void from_json(const json& node, std::optional<Value>& value) {
    value = node.is_null() ? std::nullopt : std::optional(node.get<Value>());
  }
};

namespace zomara {

using GooseSignals = decltype(GooseBreaker::signals);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GooseAddress, mac_address, app_id, vlan_id, vlan_priority)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DataAttribute, reference, type, child_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ControlBlock, reference, data_set, go_id, configuration_revision,
                                   address, min_time_ms, max_time_ms, entry_count, attributes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AttributeIndex, block, attribute)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GooseInput, value, quality_index, is_inverted)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GooseSignals, closed, open, counter, trip_coil, close_coil,
                                   remote, lockout, is_close_supervised)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GooseBreaker, feeder, signals)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GooseStatus, index, name, input)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GooseConfiguration, interfaces, publications,
                                   breaker_subscriptions, breakers, status_subscriptions, units,
                                   lines)

std::string format_goose_configuration(const GooseConfiguration& configuration) {
  return nlohmann::json(configuration)
             .dump(1, ' ', false, nlohmann::json::error_handler_t::replace) +
         '\n';
}

GooseConfiguration parse_goose_configuration(std::string_view text, const std::string& file_name) {
  try {
    return nlohmann::json::parse(text).get<GooseConfiguration>();
  } catch (const nlohmann::json::exception& error) {
    throw InputError("{}: {}", file_name, error.what());
  }
}

}  // namespace zomara
