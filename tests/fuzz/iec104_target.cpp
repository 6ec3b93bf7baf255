#include "common/input/grid_files.hpp"
#include "coordinator/iec104/frames.hpp"
#include "coordinator/iec104/station.hpp"
#include "fuzz/targets.hpp"

namespace zomara {
namespace {

using namespace iec104;

/// Each chunk of the input is followed by `chunk_period`, so that long inputs reach the timers.
constexpr std::size_t chunk_size = 23;
constexpr Duration chunk_period = 900ms;

void check_frames(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::size_t length = read_integer(bytes, 1, 1);
    check_property(bytes[0] == 0x68 && length >= 4 && length <= 253 && length + 2 <= bytes.size(),
                   "the station wrote a malformed frame");
    bytes.remove_prefix(length + 2);
  }
}

/// The first master has accounts, and the second, which gets the same bytes, has none.
bool run_station(std::string_view input) {
  static const Grid grid = load_grid(ZOMARA_SOURCE_DIRECTORY "/examples/small-island");
  static const PointList points(grid, 3);
  static const Iec104Config config{
      .masters = {{"ems", {}, "", "command", "telemetry"}, {"viewer"}}};
  Station station(config, points, "fuzz");
  Now now{MonotonicTime(1h), GridTime(1'800'000'000s)};
  const auto apply_snapshot = [&] {
    const auto index = static_cast<std::uint32_t>(points.get_index(Signal::feeder_position));
    station.apply_snapshot(now.monotonic,
                           {.now = now,
                            .is_available = true,
                            .values = std::vector<Value>(points.get_monitored_count()),
                            .events = {{index, double_off, {now.grid}}},
                            .write_time = now.grid});
  };
  apply_snapshot();
  station.open_connection(now.monotonic, 0, 0);
  station.open_connection(now.monotonic, 1, 1);
  bool is_open = true;
  for (std::size_t offset = 0; offset < input.size(); offset += chunk_size) {
    for (const ConnectionId id : {0, 1}) {
      station.receive_bytes(now.monotonic, id, input.substr(offset, chunk_size));
    }
    now = {now.monotonic + chunk_period, now.grid + chunk_period};
    apply_snapshot();
    const StationOutput output = station.take_output();
    for (const auto& [id, bytes] : output.writes) {
      check_frames(bytes);
    }
    for (const ApiCall& call : output.calls) {
      check_property(call.master_index == 0, "a read-only master called the API");
      constexpr std::array statuses = {200, 409, 503, 504};
      station.handle_response(now.monotonic, 0, call.id, {statuses[offset % statuses.size()]});
    }
    is_open = is_open && output.closed_connections.empty();
    station.get_cursors();
  }
  return is_open;
}

std::vector<std::string> make_seeds() {
  std::vector<std::string> telemetry = {make_single_command(100'001, true)};
  for (std::uint32_t unit = 0; unit < 4; ++unit) {
    telemetry.push_back(make_single_command(20'001 + unit, true));
    telemetry.push_back(add_time_tag(make_set_point(21'001 + unit, 15), make_time_tag(0)));
  }
  std::vector<std::string> seeds;
  for (const std::vector<std::string>& asdus : std::vector<std::vector<std::string>>{
           telemetry,
           {make_interrogation(), make_asdu(102, 1, "", 5), make_asdu(103, 0, make_time_tag(0))},
           {make_set_point(1001, 2, true), make_set_point(1001, 2)},
           {make_single_command(1201, true, true), make_single_command(1201, true)},
           {make_double_command(4'000'001, 2, true),
            add_time_tag(make_double_command(4'000'001, 2), make_time_tag(1))}}) {
    std::string& seed = seeds.emplace_back(startdt);
    for (std::size_t index = 0; index < asdus.size(); ++index) {
      seed += make_i_frame(index, index, asdus[index]);
    }
    seed.append(testfr).append(make_s_frame(12)).append(stopdt);
  }
  return seeds;
}

}  // namespace

FuzzTarget make_iec104_target() { return {"iec104", run_station, make_seeds}; }

}  // namespace zomara
