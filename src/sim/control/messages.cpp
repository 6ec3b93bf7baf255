#include "sim/control/messages.hpp"

#include <boost/mp11/algorithm.hpp>
#include <nlohmann/json.hpp>

#include "common/core/error.hpp"

namespace nlohmann {

template <>
struct adl_serializer<zomara::GridTime> {
  static void to_json(json& value, zomara::GridTime time) { value = zomara::to_nanoseconds(time); }
  static void from_json(const json& value, zomara::GridTime& time) {
    time = zomara::to_grid_time(value.get<std::int64_t>());
  }
};

template <typename... Alternatives>
struct adl_serializer<std::variant<Alternatives...>> {
  static void to_json(json& value, const std::variant<Alternatives...>& variant) {
    std::visit([&](const auto& item) { value = json::array({variant.index(), item}); }, variant);
  }
  static void from_json(const json& value, std::variant<Alternatives...>& variant) {
    const auto index = value.at(0).get<std::size_t>();
    if (index >= sizeof...(Alternatives)) {
      throw zomara::InputError("unknown variant index {}", index);
    }
    boost::mp11::mp_with_index<sizeof...(Alternatives)>(index, [&](auto constant) {
      value.at(1).get_to(variant.template emplace<decltype(constant)::value>());
    });
  }
};

}  // namespace nlohmann

namespace zomara {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnitTrip, unit)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BlackStart, unit)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Synchronization, line)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NetworkStatus, open_lines, is_energized)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GenerationLoss, bus, mw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnitStart, unit, mw, duration_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadRamp, feeders, factor, duration_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadStep, bus, mw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VoltageSag, bus, voltage_pu, phase_deg, duration_s, recovery_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ForcedOscillation, bus, amplitude_hz, period_s, duration_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SupplyInterruption, bus, decay_hz_per_s, duration_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShuntFault, bus, phases, resistance_pu, reactance_pu)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShortCircuit, fault, duration_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LineSwitching, line, is_open)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BreakerStuck, feeders, is_stuck)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalSwitching, feeder, is_open)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SensorFault, feeders, state, magnitude)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MeterFault, unit, state, magnitude, duration_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ControlFault, unit, share, delay_s, duration_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SchedulePlantEvent, time, event)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SchedulePlantEvents, events)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FrequencyRecord, time, coi_hz, min_hz, max_hz, capacity_mw,
                                   headroom_mw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LossRecord, time, source, mw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BreakerRecord, time, command_time, feeder, operation,
                                   operation_count, mw, mode, table_version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IslandRecord, time, island, buses, is_energized, import_mw,
                                   imbalance_mw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IslandFrequencyRecord, island, frequency)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnitCommandRecord, time, unit, is_trip, offset_mw, delivered_mw,
                                   energy_mwh)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlantRecord, frequency, losses, breakers, islands,
                                   island_frequency, unit_commands)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlantRows, record, command_latencies_ms)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeId, role, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SnapshotDisks, nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ControlNode, time, node, operation, disk, is_inbound_lost,
                                   is_outbound_lost, fault_index, is_fault_start)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkLimits, kbit_s, queue_ms, loss_percent, burst_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SetNetworkConditions, loss_percent, duplicate_percent, delay_ms,
                                   jitter_ms, link)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SetStormFactor, factor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InjectFaults, actions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StartRun, plant_settings)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ResourceUsage, cpu_s, proportional_memory_mb)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostUsage, time, roles, sent_byte_count, failures)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GetHostUsage, includes_memory)

template <typename Message>
std::string ControlCodec<Message>::encode(const Message& message) {
  if constexpr (std::is_empty_v<Message>) {
    return "{}";
  } else {
    return nlohmann::json(message).dump();
  }
}

template <typename Message>
Message ControlCodec<Message>::decode(const std::string& text) {
  if constexpr (std::is_empty_v<Message>) {
    return {};
  } else {
    return nlohmann::json::parse(text).get<Message>();
  }
}

template struct ControlCodec<EmptyReply>;
template struct ControlCodec<StartRun>;
template struct ControlCodec<StopRun>;
template struct ControlCodec<HealFaults>;
template struct ControlCodec<InjectFaults>;
template struct ControlCodec<TakeAppliedActions>;
template struct ControlCodec<TakeAppliedActions::Reply>;
template struct ControlCodec<GetHostUsage>;
template struct ControlCodec<HostUsage>;
template struct ControlCodec<SchedulePlantEvents>;
template struct ControlCodec<TakePlantRows>;
template struct ControlCodec<PlantRows>;
template struct ControlCodec<GetOnlineUnits>;
template struct ControlCodec<GetOnlineUnits::Reply>;
template struct ControlCodec<GetNetworkStatus>;
template struct ControlCodec<NetworkStatus>;

}  // namespace zomara
