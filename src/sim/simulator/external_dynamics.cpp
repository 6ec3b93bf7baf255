#include "sim/simulator/external_dynamics.hpp"

#include <map>

#include <boost/algorithm/string/split.hpp>
#include <nlohmann/json.hpp>

#include "common/input/number_range.hpp"
#include "common/input/unit_row.hpp"

namespace zomara {
namespace {

using Json = nlohmann::json;

Json to_json(const std::optional<double>& value) { return value ? Json(*value) : Json(); }

void set_if_known(Json& object, const char* key, const std::optional<double>& value) {
  if (value) {
    object[key] = *value;
  }
}

Json encode_bus(const Bus& bus) {
  Json object = {{"substation", bus.name}};
  set_if_known(object, "motor_share", bus.motor_share);
  set_if_known(object, "power_factor", bus.power_factor);
  set_if_known(object, "capacitor_share", bus.capacitor_share);
  set_if_known(object, "load_voltage_exponent", bus.load_voltage_exponent);
  return object;
}

Json encode_line(const Line& line) {
  Json object = {{"from_bus", to_index(line.from_bus)},
                 {"to_bus", to_index(line.to_bus)},
                 {"reactance_pu", line.reactance_pu}};
  set_if_known(object, "resistance_pu", line.resistance_pu);
  set_if_known(object, "charging_pu", line.charging_pu);
  return object;
}

Json encode_fault(const ShuntFault& fault) {
  return {{"bus", to_index(fault.bus)},
          {"phases", fault_phases_names.at(to_index(fault.phases))},
          {"resistance_pu", fault.resistance_pu},
          {"reactance_pu", fault.reactance_pu}};
}

Json encode_unit(const Grid& grid, const Unit& unit, const std::optional<double>& output_mw) {
  Json object = {{"bus", to_index(unit.bus)},
                 {"output_mw", to_json(output_mw)},
                 {"unit", unit.name},
                 {"substation", grid[unit.bus].name},
                 {"type", unit.type}};
  for (const auto& [column, value] : list_unit_numbers(unit)) {
    object[std::string(column)] = value;
  }
  return object;
}

double decode_number(const Json& value, std::string_view key, NumberRange range) {
  if (!value.is_number()) {
    throw InputError("the reply's {} must be a number, got {}", key, value.type_name());
  }
  if (!range.contains(value)) {
    throw InputError("the reply's {} must be from {} to {}, got {}", key, range.minimum,
                     range.maximum, value.get<double>());
  }
  return value;
}

std::vector<double> decode_array(Json& reply, const char* key, std::size_t count,
                                 NumberRange range = {}) {
  if (!reply[key].is_array() || reply[key].size() != count) {
    throw InputError("the reply's {} must be an array of {} numbers", key, count);
  }
  std::vector<double> values;
  for (const Json& value : reply[key]) {
    values.push_back(decode_number(value, key, range));
  }
  return values;
}

std::vector<std::complex<double>> decode_terminal_mva(Json& reply, std::size_t unit_count) {
  constexpr NumberRange range{-1e7, 1e7};
  const std::vector<double> mw = decode_array(reply, "unit_terminal_mw", unit_count, range);
  const std::vector<double> mvar = decode_array(reply, "unit_terminal_mvar", unit_count, range);
  std::vector<std::complex<double>> powers_mva;
  powers_mva.reserve(unit_count);
  for (std::size_t unit = 0; unit < unit_count; ++unit) {
    powers_mva.emplace_back(mw[unit], mvar[unit]);
  }
  return powers_mva;
}

class ExternalDynamics : public Dynamics {
 public:
  ExternalDynamics(std::filesystem::path program, Duration reply_timeout, bool has_network_events)
      : program_(std::move(program)),
        reply_timeout_(reply_timeout),
        has_network_events_(has_network_events) {}

  double start_simulation(const Grid& grid, std::uint64_t seed, double nominal_hz,
                          const DynamicsInputs& inputs) override {
    grid_ = &grid;
    seed_ = seed;
    Json request = {
        {"type", "start"}, {"seed", seed}, {"nominal_hz", nominal_hz}, {"lines", Json::array()}};
    std::ranges::transform(grid.buses, std::back_inserter(request["buses"]), encode_bus);
    for (std::size_t index = 0; index < grid.lines.size(); ++index) {
      if (std::ranges::count(inputs.open_lines, index) == 0) {
        line_indexes_[index] = request["lines"].size();
        request["lines"].push_back(encode_line(grid.lines[index]));
      }
    }
    for (std::size_t index = 0; index < grid.units.size(); ++index) {
      request["units"].push_back(encode_unit(grid, grid.units[index], inputs.setpoint_mw[index]));
    }
    try {
      process_.emplace(program_, reply_timeout_);
      Json reply = send_request(request, inputs);
      supports_network_events_ = reply["supports_network_events"] == true;
      check_network_support(has_network_events_);
      return decode_number(reply["load_scale"], "load_scale", {0.01, 100});
    } catch (const InputError& error) {
      throw SimulatorError(program_, fmt::format("{} (seed {}, start)", error.what(), seed_));
    }
  }

  const DynamicsOutputs& step_until(double until_s, const DynamicsInputs& inputs) override {
    constexpr NumberRange frequency_range{0, 1000};
    const std::size_t bus_count = inputs.load_mw.size();
    const std::size_t unit_count = inputs.setpoint_mw.size();
    Json request = {{"type", "step"}, {"until_s", until_s}};
    for (const std::optional<double>& setpoint_mw : inputs.setpoint_mw) {
      request["setpoint_mw"].push_back(to_json(setpoint_mw));
    }
    try {
      add_network_events(request, inputs);
      Json reply = send_request(request, inputs);
      // Once a reply has either key, both are required.
      const bool is_metered = !outputs_.terminal_mva.empty() ||
                              reply.contains("unit_terminal_mw") ||
                              reply.contains("unit_terminal_mvar");
      outputs_ = {.voltage_pu = decode_array(reply, "voltage_pu", bus_count, {0, 100}),
                  .angle_rad = decode_array(reply, "angle_rad", bus_count),
                  .frequency_hz = decode_array(reply, "frequency_hz", bus_count, frequency_range),
                  .unit_mw = decode_array(reply, "unit_mw", unit_count),
                  .unit_hz = decode_array(reply, "unit_hz", unit_count, frequency_range),
                  .coi_hz = decode_number(reply["coi_hz"], "coi_hz", frequency_range)};
      if (reply.contains("feeder_load_ratio")) {
        outputs_.load_factor = decode_array(reply, "feeder_load_ratio", bus_count, {-100, 100});
      }
      if (is_metered) {
        outputs_.terminal_mva = decode_terminal_mva(reply, unit_count);
      }
      return outputs_;
    } catch (const InputError& error) {
      throw SimulatorError(program_,
                           fmt::format("{} (seed {}, until_s {})", error.what(), seed_, until_s));
    }
  }

 private:
  void check_network_support(bool has_network_events) const {
    if (has_network_events && !supports_network_events_) {
      throw InputError(
          "the scenario has a short_circuit, line_trip or line_close, but the start reply lacks "
          "\"supports_network_events\": true");
    }
  }

  void add_network_events(Json& request, const DynamicsInputs& inputs) const {
    Json open_lines = Json::array();
    for (std::size_t line = 0; line < grid_->lines.size(); ++line) {
      const auto entry = line_indexes_.find(line);
      const bool is_open = std::ranges::binary_search(inputs.open_lines, line);
      if (entry == line_indexes_.end() && !is_open) {
        throw InputError(
            "line {} cannot close, because a simulator is not told of the lines in [plant] "
            "open_lines",
            grid_->lines[line].name);
      }
      if (entry != line_indexes_.end() && is_open) {
        open_lines.push_back(entry->second);
      }
    }
    check_network_support(!open_lines.empty() || !inputs.short_circuits.empty());
    if (supports_network_events_) {
      request["open_lines"] = std::move(open_lines);
      request["short_circuits"] = Json::array();
      std::ranges::transform(inputs.short_circuits, std::back_inserter(request["short_circuits"]),
                             encode_fault);
    }
  }

  Json send_request(Json& request, const DynamicsInputs& inputs) {
    request["load_mw"] = inputs.load_mw;
    request["injection_mw"] = inputs.injection_mw;
    const std::string line = process_->exchange_line(request.dump());
    Json reply = Json::parse(line, nullptr, false);
    if (!reply.is_object()) {
      throw InputError("the reply must be a JSON object, got \"{:.200}\"", line);
    }
    if (const Json& error = reply["error"]; !error.is_null()) {
      throw InputError("it reports an error: {:.2000}",
                       error.is_string() ? error.get<std::string>() : line);
    }
    return reply;
  }

  std::filesystem::path program_;
  Duration reply_timeout_;
  bool has_network_events_;
  bool supports_network_events_ = false;
  const Grid* grid_ = nullptr;
  std::map<std::size_t, std::size_t> line_indexes_;  ///< From `Grid::lines` to the start request.
  std::uint64_t seed_ = 0;
  std::optional<SimulatorProcess> process_;
  DynamicsOutputs outputs_;
};

}  // namespace

std::filesystem::path find_simulator(const std::string& name) {
  std::vector<std::string> directories = {""};
  if (const char* path = std::getenv("PATH"); path && name.find('/') == std::string::npos) {
    boost::split(directories, std::string(path) + ':', [](char value) { return value == ':'; });
  }
  for (const std::string& directory : directories) {
    std::filesystem::path program = absolute(std::filesystem::path(directory) / name);
    if (::access(program.c_str(), X_OK) == 0 && is_regular_file(program)) {
      return program;
    }
  }
  throw SimulatorError(name, "no executable file has this name; it takes no arguments");
}

void use_simulator(PlantSettings& settings, const std::filesystem::path& program,
                   Duration reply_timeout) {
  if (!program.empty()) {
    settings.make_dynamics = [program, reply_timeout, has_events = settings.has_network_events] {
      return std::make_unique<ExternalDynamics>(program, reply_timeout, has_events);
    };
  }
}

}  // namespace zomara
