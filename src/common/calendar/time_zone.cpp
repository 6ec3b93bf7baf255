#include "common/calendar/time_zone.hpp"

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <ctime>
#include <filesystem>

#include "common/core/error.hpp"
#include "common/core/time_format.hpp"

namespace zomara {
namespace {

constexpr std::string_view database_directory = "/usr/share/zoneinfo/";
constexpr std::size_t max_name_size = 64;
/// Later times overflow `GridTime`.
constexpr int max_year = 2250;

absl::Time to_absolute_time(GridTime time) { return absl::FromUnixNanos(to_nanoseconds(time)); }

/// Abseil would open any path, and caches each name that it fails to load.
bool load_zone(const std::string& name, absl::TimeZone& zone) {
  if (name.empty() || name == "UTC" || name == "Etc/UTC") {
    return true;
  }
  const auto is_permitted = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("/_+-").find(static_cast<char>(character)) != std::string_view::npos;
  };
  const std::filesystem::path path = std::string(database_directory) + name;
  std::error_code error;
  return name.size() <= max_name_size && std::ranges::all_of(name, is_permitted) &&
         path.string() == path.lexically_normal().string() &&
         std::filesystem::is_regular_file(path, error) && absl::LoadTimeZone(name, &zone);
}

absl::Time get_next_start(absl::Time time, CalendarUnit unit, absl::TimeZone zone) {
  const absl::CivilSecond civil = absl::ToCivilSecond(time, zone);
  switch (unit) {
    case CalendarUnit::hour:  // An hour that the clocks repeat is two periods.
      return absl::FromUnixSeconds(absl::ToUnixSeconds(time) +
                                   (absl::CivilSecond(absl::CivilHour(civil) + 1) - civil));
    case CalendarUnit::day:
      return absl::FromCivil(absl::CivilDay(civil) + 1, zone);
    case CalendarUnit::month:
      return absl::FromCivil(absl::CivilMonth(civil) + 1, zone);
    default:
      return absl::FromCivil(absl::CivilYear(civil) + 1, zone);
  }
}

}  // namespace

TimeZone::TimeZone(std::string_view name) {
  if (!load_zone(std::string(name), zone_)) {
    throw InputError("unknown time zone \"{}\"; expected an IANA name such as Atlantic/Azores",
                     name);
  }
}

TimeZone TimeZone::load_system_zone() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  const char* variable = std::getenv("TZ");
  std::error_code error;
  std::string name = variable != nullptr
                         ? variable
                         : std::filesystem::read_symlink("/etc/localtime", error).string();
  if (const std::size_t index = name.find(database_directory); index != std::string::npos) {
    name.erase(0, index + database_directory.size());
  }
  TimeZone zone;
  if (name.empty() || !load_zone(name.substr(name.starts_with(':') ? 1 : 0), zone.zone_)) {
    // The C library also reads a POSIX rule such as "AST4", and a copied /etc/localtime.
    ::tzset();
    zone.replaces_system_zone_ = ::timezone != 0 || ::daylight != 0;
  }
  return zone;
}

std::string TimeZone::format_time(GridTime time) const {
  return is_utc() ? format_utc(time)
                  : absl::FormatTime("%Y-%m-%dT%H:%M:%E3S%Ez", to_absolute_time(time), zone_);
}

GridTime TimeZone::parse_time(std::string_view label, std::string_view text,
                              GridTime reference) const {
  std::string input(text);
  std::ranges::replace(input, 'T', ' ');
  absl::Time time;
  const auto parse_any = [&](std::initializer_list<const char*> formats) {
    return std::ranges::any_of(formats,
                               [&](const char* format) {
                                 return absl::ParseTime(format, input, &time, nullptr);
                               }) &&
           time >= absl::UnixEpoch() && time < absl::FromCivil(absl::CivilYear(max_year), zone_);
  };
  if (parse_any({"%Y-%m-%d %H:%M:%E*S%Ez", "%Y-%m-%d %H:%M%Ez"})) {
    return to_grid_time(absl::ToUnixNanos(time));
  }
  const bool is_time_of_day = parse_any({"%H:%M:%S", "%H:%M"});
  const bool is_date = !is_time_of_day && parse_any({"%Y-%m-%d"});
  if (!is_time_of_day && !is_date && !parse_any({"%Y-%m-%d %H:%M:%S", "%Y-%m-%d %H:%M"})) {
    throw InputError(
        "{} must be a time such as 18:00, 2027-01-08 or 2027-01-08T18:00-01:00, got \"{}\"", label,
        text);
  }
  if (replaces_system_zone_) {
    throw InputError(
        "{}: \"{}\" has no offset, and the system's time zone has no IANA name; add an option such "
        "as "
        "--time-zone Atlantic/Azores",
        label, text);
  }
  absl::CivilSecond civil = absl::ToCivilSecond(time, absl::UTCTimeZone());
  if (is_time_of_day) {
    const absl::CivilSecond earliest = absl::ToCivilSecond(to_absolute_time(reference), zone_);
    civil = absl::CivilSecond(absl::CivilDay(earliest)) + absl::ToUnixSeconds(time);
    civil += civil < earliest ? 24h / 1s : 0;
  }
  if (!is_date && zone_.At(civil).kind != absl::TimeZone::TimeInfo::UNIQUE) {
    throw InputError("{}: the clocks of {} skip or repeat \"{}\"; add the date and the offset",
                     label, get_name(), text);
  }
  return to_grid_time(absl::ToUnixNanos(absl::FromCivil(civil, zone_)));
}

std::vector<GridTime> TimeZone::split_interval(GridTime start, GridTime end, CalendarUnit unit,
                                               std::size_t max_count) const {
  std::vector<GridTime> boundaries = {start};
  for (absl::Time time = get_next_start(to_absolute_time(start), unit, zone_);
       time < to_absolute_time(end); time = get_next_start(time, unit, zone_)) {
    if (boundaries.size() == max_count) {
      throw InputError("the interval has more than {} periods; shorten it, or use a longer period",
                       max_count);
    }
    boundaries.push_back(to_grid_time(absl::ToUnixNanos(time)));
  }
  boundaries.push_back(end);
  return boundaries;
}

}  // namespace zomara
