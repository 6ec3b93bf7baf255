#include <algorithm>
#include <array>
#include <cmath>
#include <regex>

#include <boost/algorithm/string/trim.hpp>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"
#include "common/input/csv_table.hpp"
#include "common/input/files.hpp"
#include "ops/replay/calendar_date.hpp"
#include "ops/replay/source_record.hpp"

namespace zomara {
namespace {

constexpr double hour_s = 3600;
constexpr double day_s = 24 * hour_s;

std::vector<Channel> to_channels(const std::vector<std::string>& names) {
  std::vector<Channel> channels(names.size());
  std::ranges::transform(names, channels.begin(), [](const auto& name) { return Channel{name}; });
  return channels;
}

const Channel* find_time_column(const std::vector<Channel>& channels) {
  for (const std::string_view word : {"time", "timestamp", "datetime", "t", "utc", "date"}) {
    for (const Channel& channel : channels) {
      if (channel.has_any_word({word}) && !channel.is_frequency() &&
          !channel.has_any_word({"quality", "zone", "error", "deviation", "drift"})) {
        return &channel;
      }
    }
  }
  return nullptr;
}

double get_time_unit_s(const Channel& column, const CsvRow& first_row) {
  if (column.has_any_word(
          {"cycles", "cycle", "cyc", "cy", "periods", "samples", "frames", "ticks"}) &&
      !column.has_any_word({"s", "sec", "seconds", "ms", "us"})) {
    first_row.throw_error(
        fmt::format("{} has an unknown unit; expected ns, us, ms, s, min, h or days", column.name));
  }
  if (column.has_any_word({"ns", "nsec", "nanoseconds"})) {
    return 1e-9;
  }
  if (column.has_any_word({"ms", "msec", "milliseconds"})) {
    return 1e-3;
  }
  if (column.has_any_word({"us", "usec", "microseconds"})) {
    return 1e-6;
  }
  if (column.has_any_word({"min", "mins", "minute", "minutes"})) {
    return 60;
  }
  if (column.has_any_word({"h", "hr", "hrs", "hour", "hours"})) {
    return hour_s;
  }
  return column.has_any_word({"d", "days"}) ? day_s : 1;
}

/// Converts the cells of a time column, in row order, to seconds.
class TimeReader {
 public:
  TimeReader(const Channel& column, const CsvRow& first_row)
      : column_(column.name),
        has_date_stamps_(first_row.get_text(column_).find(':') != std::string::npos) {
    if (has_date_stamps_) {
      origin_s_ = read_stamp(first_row).time_of_day_s;
      return;
    }
    constexpr double min_unix_time_s = 1e9;
    const double first_value = first_row.get_number(column_, value_range);
    if (first_value < min_unix_time_s || column_ == "time_s") {
      unit_s_ = get_time_unit_s(column, first_row);
      return;
    }
    // Unix time: its magnitude selects among seconds, milliseconds, microseconds and nanoseconds.
    unit_s_ = std::pow(1e-3, std::floor(std::log10(first_value / min_unix_time_s) / 3));
    origin_s_ = first_value * unit_s_;
  }

  double read_time_s(const CsvRow& row) {
    if (!has_date_stamps_) {
      return row.get_number(column_, value_range) * unit_s_ - origin_s_;
    }
    const Stamp stamp = read_stamp(row);
    const double wrapped_s = stamp.time_of_day_s - origin_s_;
    if (stamp.date.empty() || previous_date_.empty()) {
      day_count_ = std::round((previous_s_ - wrapped_s) / day_s);
    } else if (stamp.date != previous_date_) {
      if (!may_be_consecutive_dates(previous_date_, stamp.date)) {
        row.throw_error(
            fmt::format("the date must be {} or the next day, got {}", previous_date_, stamp.date));
      }
      ++day_count_;
    }
    previous_date_ = stamp.date;
    previous_s_ = wrapped_s + day_s * day_count_;
    return previous_s_;
  }

 private:
  static constexpr NumberRange value_range{-1e9, 1e19};

  struct Stamp {
    std::string date;  ///< Empty if the row has none.
    double time_of_day_s = 0;
  };

  Stamp read_stamp(const CsvRow& row) const {
    static const std::regex pattern(R"((?:[^:]*[ T_])?(\d\d?):(\d\d):(\d\d)(?:[.,](\d+))?)"
                                    R"( ?(?:(AM)|(PM))? ?[A-Z]{0,5}(?:([+-])(\d\d):?(\d\d)?)?)",
                                    std::regex::icase);
    const std::string& text = row.get_text(column_);
    std::smatch match;
    if (!std::regex_match(text, match, pattern)) {
      row.throw_error(fmt::format(
          R"({} must be a date stamp such as "2024-03-01 14:05:09.020", got "{}")", column_, text));
    }
    const auto get_field = [&](int index) {
      return match[index].matched ? std::stod(match[index]) : 0;
    };
    const bool is_12_hour_clock = match[5].matched || match[6].matched;
    const double hours =
        is_12_hour_clock ? std::fmod(get_field(1), 12) + (match[6].matched ? 12 : 0) : get_field(1);
    const double offset_s =
        (match[7] == "-" ? -1 : 1) * (get_field(8) * hour_s + get_field(9) * 60);
    std::string date = text.substr(0, std::max<std::ptrdiff_t>(match.position(1) - 1, 0));
    if (date.empty() && column_ != "date" && row.has_value("date")) {
      date = row.get_text("date");
    }
    return {boost::trim_copy(date), hours * hour_s + get_field(2) * 60 + get_field(3) +
                                        get_field(4) / std::pow(10, match[4].length()) - offset_s};
  }

  std::string column_;
  bool has_date_stamps_;
  double unit_s_ = 1;
  double origin_s_ = 0;
  double previous_s_ = 0;
  double day_count_ = 0;
  std::string previous_date_;
};

double read_value(const CsvRow& row, const std::optional<Channel>& channel) {
  constexpr std::array<std::string_view, 11> missing_markers = {
      "nan", "-nan", "na", "n/a", "#n/a", "null", "none", "inf", "-inf", "-", "--"};
  if (!channel || !row.has_value(channel->name) ||
      std::ranges::count(missing_markers, to_lower_case(row.get_text(channel->name))) != 0) {
    return NAN;
  }
  return row.get_number(channel->name, {-HUGE_VAL, HUGE_VAL});
}

}  // namespace

SourceRecord read_csv_record(const std::filesystem::path& path, const ChannelNames& names) {
  const std::string text = read_file(path);
  const std::vector<Channel> channels =
      to_channels(find_csv_header(text, path.string(), [&](const std::vector<std::string>& cells) {
        const std::vector<Channel> candidates = to_channels(cells);
        return candidates.size() > 1 && find_time_column(candidates) != nullptr &&
               (std::ranges::any_of(candidates, &Channel::is_frequency) ||
                (!names.frequency.empty() && find_channel(candidates, names.frequency)));
      }));
  const ChannelSelection selection =
      channels.empty() ? ChannelSelection() : select_channels(channels, names, path.string());
  if (!selection.frequency_index) {
    throw InputError(
        "{}: no header row names a time and a frequency column, such as time_s and frequency_hz",
        path.string());
  }
  const Channel& time_column = *find_time_column(channels);
  SourceRecord record{.frequency_channel = channels[*selection.frequency_index],
                      .other_phase_names = selection.other_phase_names,
                      .other_frequency_names = selection.other_frequency_names};
  std::vector<std::string_view> columns = {time_column.name,
                                           channels[*selection.frequency_index].name};
  if (selection.voltage_index) {
    record.voltage_channel = channels[*selection.voltage_index];
    columns.push_back(channels[*selection.voltage_index].name);
  }
  const std::vector<CsvRow> rows = parse_csv(text, path.string(), columns, {"date"});
  if (rows.empty()) {
    return record;
  }
  TimeReader time_reader(time_column, rows.front());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const CsvRow& row = rows[index];
    if (index > 0 && row.cells == rows[index - 1].cells) {
      continue;  // A frame that the recorder received twice.
    }
    const double time_s = time_reader.read_time_s(row);
    if (index > 0 && time_s <= record.samples.back().time_s) {
      row.throw_error(fmt::format("{} must increase, got {} after {}", time_column.name,
                                  row.get_text(time_column.name),
                                  rows[index - 1].get_text(time_column.name)));
    }
    record.samples.push_back({time_s, read_value(row, record.frequency_channel),
                              read_value(row, record.voltage_channel)});
  }
  return record;
}

}  // namespace zomara
