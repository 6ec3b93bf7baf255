#include <algorithm>
#include <cmath>

#include <fmt/chrono.h>

#include "common/core/feeder_names.hpp"
#include "coordinator/reports/report.hpp"

namespace zomara {
namespace {

constexpr double hz_per_count = 1e-4;
constexpr long max_count = 99'998;
constexpr std::array channel_names = {"Frequency mean", "Frequency minimum", "Frequency maximum"};

/// The format cannot quote a comma, and limits a name to 64 characters.
std::string make_field(const std::string& name, std::size_t row_index) {
  constexpr std::size_t max_size = 64;
  return name.size() <= max_size && name.find_first_of(",~\r\n") == std::string::npos
             ? name
             : make_ascii_label(name, row_index, max_size);
}

std::string format_timestamp(GridTime time) {
  const Duration elapsed = time.time_since_epoch();
  return fmt::format("{:%d/%m/%Y,%H:%M:%S}.{:06}", fmt::gmtime(elapsed / 1s), elapsed % 1s / 1us);
}

std::string format_configuration(const IncidentReport& incident, GridTime onset, const Grid& grid,
                                 double nominal_hz) {
  const std::size_t status_count = incident.openings.size();
  std::string text =
      fmt::format("Load shedding,zomara,2013\r\n{},{}A,{}D\r\n",
                  channel_names.size() + status_count, channel_names.size(), status_count);
  for (std::size_t index = 0; index < channel_names.size(); ++index) {
    text += fmt::format("{},{},,,Hz,{},{},0,{},{},1,1,P\r\n", index + 1, channel_names[index],
                        hz_per_count, nominal_hz, -max_count, max_count);
  }
  for (std::size_t index = 0; index < status_count; ++index) {
    const ReportedOpening& opening = incident.openings[index];
    const Feeder& feeder = grid[opening.feeder];
    text += fmt::format("{},{} {},,{},0\r\n", index + 1,
                        make_field(feeder.name, to_index(opening.feeder)),
                        opening.is_timed ? "open" : "logged as open",
                        make_field(grid[feeder.substation].name, to_index(feeder.substation)));
  }
  const GridTime start_time = onset + from_seconds(incident.trace.at(0).time_s);
  // The last two lines say: times are UTC, the clock is not traceable to UTC (quality code F),
  // and it knows no leap seconds.
  return text + fmt::format("{}\r\n1\r\n{},{}\r\n{}\r\n{}\r\nASCII\r\n1\r\n0,0\r\nF,3\r\n",
                            nominal_hz, 1s / sample_period, incident.trace.size(),
                            format_timestamp(start_time), format_timestamp(onset));
}

std::string format_samples(const IncidentReport& incident, double nominal_hz) {
  std::string text;
  for (std::size_t index = 0; index < incident.trace.size(); ++index) {
    const FrequencyPoint& point = incident.trace[index];
    text += fmt::format("{},{}", index + 1, index * sample_period / 1us);
    for (const double frequency_hz : {point.mean_hz, point.min_hz, point.max_hz}) {
      const long count = std::clamp(std::lround((frequency_hz - nominal_hz) / hz_per_count),
                                    -max_count, max_count);
      // Since the 2013 revision, a missing ASCII value is an empty field.
      text += std::isfinite(frequency_hz) ? fmt::format(",{}", count) : ",";
    }
    for (const ReportedOpening& opening : incident.openings) {
      text += opening.time_s <= point.time_s ? ",1" : ",0";
    }
    text += "\r\n";
  }
  return text;
}

}  // namespace

std::string format_comtrade(const IncidentReport& incident, GridTime onset, const Grid& grid,
                            double nominal_hz) {
  return fmt::format(
      "--- file type: CFG ---\r\n{}--- file type: INF ---\r\n\r\n"
      "--- file type: HDR ---\r\n{}\r\n--- file type: DAT ASCII ---\r\n{}",
      format_configuration(incident, onset, grid, nominal_hz), incident.title,
      format_samples(incident, nominal_hz));
}

}  // namespace zomara
