#include <bit>
#include <cmath>

#include <boost/algorithm/string.hpp>
#include <boost/endian/conversion.hpp>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"
#include "common/input/decimal_notation.hpp"
#include "common/input/files.hpp"
#include "ops/replay/source_record.hpp"

namespace zomara {
namespace {

/// A file, or a section of a .cff file.
struct Section {
  std::string file_name;
  std::string content;
  std::size_t preceding_line_count = 0;
};

/// Reads lines of comma-separated fields. The format has no quoting.
class LineReader {
 public:
  explicit LineReader(const Section& section)
      : file_name_(section.file_name), text_(section.content), line_(section.preceding_line_count) {
    // 0x1A is the end-of-file marker of the 1991 and 1999 revisions.
    text_ = text_.substr(0, text_.find_last_not_of("\r\n\x1A ") + 1);
  }

  bool has_line() const { return !text_.empty(); }

  void read_line(std::string_view description) {
    ++line_;
    if (!has_line()) {
      throw_error(fmt::format("the file ends before {}", description));
    }
    const std::string_view line = text_.substr(0, text_.find('\n'));
    text_.remove_prefix(std::min(text_.size(), line.size() + 1));
    boost::split(fields_, line, [](char character) { return character == ','; });
  }

  std::string get_text(std::size_t index) const {
    return index < fields_.size() ? boost::trim_copy(fields_[index]) : "";
  }

  std::size_t get_field_count() const { return fields_.size(); }

  double get_number(std::size_t index, std::string_view name) const {
    return parse_number(get_text(index), name);
  }

  /// Accepts the suffixes A and D of the channel counts.
  std::size_t get_count(std::size_t index, std::string_view name, double maximum) const {
    const double value =
        parse_number(boost::trim_right_copy_if(get_text(index), boost::is_any_of("AaDd")), name);
    if (value < 0 || value > maximum || value != std::floor(value)) {
      throw_error(fmt::format("{} must be an integer from 0 to {}, got {}", name, maximum, value));
    }
    return static_cast<std::size_t>(value);
  }

  [[noreturn]] void throw_error(std::string_view cause) const {
    throw InputError("{} line {}: {}", file_name_, line_, cause);
  }

 private:
  double parse_number(const std::string& text, std::string_view name) const {
    const std::optional<double> value = DecimalNotation().parse_number(text);
    if (!value) {
      throw_error(fmt::format("{} must be a number, got \"{}\"", name, text.substr(0, 40)));
    }
    return *value;
  }

  std::string file_name_;
  std::string_view text_;
  std::size_t line_;
  std::vector<std::string> fields_;
};

enum class DataFormat : std::uint8_t { ascii, binary, binary32, float32 };

/// Converts a stored value to a primary one.
struct Scaling {
  double multiplier = 1;
  double offset = 0;
};

struct RateSegment {
  double rate_hz = 0;
  double last_sample_number = 0;
};

struct Configuration {
  std::vector<Channel> channels;
  std::vector<Scaling> scalings;
  std::size_t status_count = 0;
  std::vector<RateSegment> rates;  ///< Empty if the timestamps give the times.
  double sample_count = 0;
  DataFormat format = DataFormat::ascii;
  double timestamp_unit_s = 1e-6;
  double missing_ascii_value = 99'999;

  double get_time_s(double sample_number, double timestamp) const {
    double time_s = rates.empty() ? timestamp * timestamp_unit_s : 0;
    double first_number = 1;
    for (const RateSegment& segment : rates) {
      const double last_number = &segment == &rates.back()
                                     ? sample_number
                                     : std::min(sample_number, segment.last_sample_number);
      time_s += (last_number - first_number) / segment.rate_hz;
      first_number = last_number;
    }
    return time_s;
  }
};

void read_channels(LineReader& lines, Configuration& configuration) {
  constexpr double max_channel_count = 999'999;
  lines.read_line("the channel counts");
  const std::size_t analog_count = lines.get_count(1, "the analog count", max_channel_count);
  configuration.status_count = lines.get_count(2, "the status count", max_channel_count);
  for (std::size_t index = 0; index < analog_count; ++index) {
    lines.read_line("an analog channel");
    configuration.channels.push_back({lines.get_text(1), lines.get_text(4)});
    const bool is_secondary_voltage =
        equals_ignoring_case(lines.get_text(12), "S") && boost::iends_with(lines.get_text(4), "V");
    const double ratio = is_secondary_voltage
                             ? lines.get_number(10, "primary") / lines.get_number(11, "secondary")
                             : 1;
    configuration.scalings.push_back(
        {ratio * lines.get_number(5, "the multiplier"), ratio * lines.get_number(6, "the offset")});
  }
  for (std::size_t index = 0; index < configuration.status_count; ++index) {
    lines.read_line("a status channel");
  }
}

void read_rates(LineReader& lines, Configuration& configuration) {
  lines.read_line("the count of sample rates");
  const std::size_t rate_count = lines.get_count(0, "the count of sample rates", 999);
  std::vector<RateSegment> rates;
  while (rates.size() < std::max<std::size_t>(rate_count, 1)) {
    lines.read_line("a sample rate");
    rates.push_back(
        {lines.get_number(0, "the sample rate"), lines.get_number(1, "the last sample number")});
  }
  const bool has_rates =
      rate_count > 0 && std::ranges::all_of(rates, [](auto rate) { return rate.rate_hz > 0; });
  configuration.sample_count = rates.back().last_sample_number;
  configuration.rates = has_rates ? rates : std::vector<RateSegment>();
}

DataFormat read_data_format(LineReader& lines) {
  constexpr std::array<std::string_view, 4> names = {"ascii", "binary", "binary32", "float32"};
  lines.read_line("the data file type");
  const auto* match = std::ranges::find(names, to_lower_case(lines.get_text(0)));
  if (match == names.end()) {
    lines.throw_error("the data file type must be ASCII, BINARY, BINARY32 or FLOAT32");
  }
  return static_cast<DataFormat>(match - names.begin());
}

Configuration read_configuration(const Section& section) {
  LineReader lines(section);
  Configuration configuration;
  lines.read_line("the station name");
  if (lines.get_text(2).empty() || lines.get_text(2) == "1991") {
    configuration.missing_ascii_value = 999'999;
  }
  read_channels(lines, configuration);
  lines.read_line("the line frequency");
  read_rates(lines, configuration);
  lines.read_line("the time of the first sample");
  // Timestamps count nanoseconds if this time has more than six decimals.
  if (lines.get_text(1).size() > std::string_view("hh:mm:ss.ssssss").size()) {
    configuration.timestamp_unit_s = 1e-9;
  }
  lines.read_line("the trigger time");
  configuration.format = read_data_format(lines);
  if (lines.has_line()) {
    lines.read_line("the timestamp multiplier");
    if (!lines.get_text(0).empty()) {
      configuration.timestamp_unit_s *= lines.get_number(0, "the timestamp multiplier");
    }
  }
  return configuration;
}

/// Collects the selected channels from data in any format.
class RecordBuilder {
 public:
  RecordBuilder(const Section& section, const ChannelNames& names)
      : configuration_(read_configuration(section)),
        selection_(select_channels(configuration_.channels, names, section.file_name)) {
    record_.other_phase_names = selection_.other_phase_names;
    record_.other_frequency_names = selection_.other_frequency_names;
    if (selection_.frequency_index) {
      record_.frequency_channel = configuration_.channels[*selection_.frequency_index];
    }
    if (selection_.voltage_index) {
      record_.voltage_channel = configuration_.channels[*selection_.voltage_index];
    }
  }

  SourceRecord read_data(const Section& data) && {
    if (configuration_.format == DataFormat::ascii) {
      read_ascii_data(data);
    } else {
      read_binary_data(data);
    }
    // Some recorders number their samples from 0, and some skip the numbers of lost samples.
    if (std::max<double>(last_sample_number_, record_.samples.size()) <
        configuration_.sample_count) {
      throw InputError("{}: the data ends after {} of its {} samples", data.file_name,
                       record_.samples.size(), configuration_.sample_count);
    }
    return std::move(record_);
  }

 private:
  void read_ascii_data(const Section& data) {
    const std::size_t field_count = 2 + configuration_.channels.size();
    for (LineReader lines(data); lines.has_line();) {
      lines.read_line("a sample");
      if (lines.get_field_count() == 1 && lines.get_text(0).empty()) {
        continue;
      }
      if (lines.get_field_count() < field_count) {
        lines.throw_error(fmt::format("the sample has {} fields, expected at least {}",
                                      lines.get_field_count(), field_count));
      }
      const double timestamp = configuration_.rates.empty() ? lines.get_number(1, "timestamp") : 0;
      append_sample(data, lines.get_number(0, "the sample number"), timestamp, [&](auto index) {
        const double value = lines.get_text(2 + index).empty()
                                 ? NAN
                                 : lines.get_number(2 + index, configuration_.channels[index].name);
        return value == configuration_.missing_ascii_value ? NAN : value;
      });
    }
  }

  void read_binary_data(const Section& data) {
    constexpr std::size_t header_size = 8;
    const std::size_t value_size = configuration_.format == DataFormat::binary ? 2 : 4;
    const std::size_t sample_size = header_size + value_size * configuration_.channels.size() +
                                    2 * ((configuration_.status_count + 15) / 16);
    const std::size_t size = data.content.size() - data.content.size() % sample_size;
    if (data.content.find_first_not_of("\r\n\x1A", size) != std::string::npos) {
      throw InputError("{}: the data has {} bytes, which is not a multiple of a sample's {}",
                       data.file_name, data.content.size(), sample_size);
    }
    for (std::size_t offset = 0; offset < size; offset += sample_size) {
      const auto* bytes = reinterpret_cast<const unsigned char*>(data.content.data()) + offset;
      append_sample(data, boost::endian::load_little_u32(bytes),
                    boost::endian::load_little_u32(bytes + 4), [&](std::size_t index) {
                      return decode_value(bytes + header_size + value_size * index);
                    });
    }
  }

  /// The most negative value of each type marks missing data.
  double decode_value(const unsigned char* bytes) const {
    const auto to_double = []<typename Value>(Value value) {
      return value == std::numeric_limits<Value>::lowest() ? NAN : static_cast<double>(value);
    };
    if (configuration_.format == DataFormat::binary) {
      return to_double(boost::endian::load_little_s16(bytes));
    }
    const std::int32_t word = boost::endian::load_little_s32(bytes);
    return configuration_.format == DataFormat::binary32 ? to_double(word)
                                                         : to_double(std::bit_cast<float>(word));
  }

  void append_sample(const Section& data, double sample_number, double timestamp,
                     const auto& get_stored_value) {
    last_sample_number_ = sample_number;
    const double time_s = configuration_.get_time_s(sample_number, timestamp);
    if (!std::isfinite(time_s) ||
        (!record_.samples.empty() && time_s <= record_.samples.back().time_s)) {
      throw InputError("{}: time must increase, but sample {} is at {} s", data.file_name,
                       record_.samples.size() + 1, time_s);
    }
    const auto get_value = [&](std::optional<std::size_t> index) -> double {
      if (!index) {
        return NAN;
      }
      const Scaling& scaling = configuration_.scalings[*index];
      return scaling.multiplier * get_stored_value(*index) + scaling.offset;
    };
    record_.samples.push_back(
        {time_s, get_value(selection_.frequency_index), get_value(selection_.voltage_index)});
  }

  Configuration configuration_;
  ChannelSelection selection_;
  SourceRecord record_;
  double last_sample_number_ = 0;
};

/// Returns what follows the separator of `type` in a .cff file. DAT is the last section.
Section extract_section(const Section& file, const std::string& type) {
  const std::string separator = "--- file type: ";
  const auto match = boost::ifind_first(file.content, separator + type);
  const auto line_end = std::find(match.end(), file.content.end(), '\n');
  if (line_end == file.content.end()) {
    throw InputError("{}: the file has no {} section", file.file_name, type);
  }
  std::string content(line_end + 1, file.content.end());
  if (type != "DAT") {
    content.erase(boost::ifind_first(content, separator).begin(), content.end());
  }
  return {file.file_name, std::move(content),
          static_cast<std::size_t>(std::count(file.content.begin(), line_end + 1, '\n'))};
}

/// Reads the file that differs from `path` by having `extension`, in either letter case.
Section read_companion_file(std::filesystem::path path, const std::string& extension) {
  if (!exists(path.replace_extension(boost::to_upper_copy(extension)))) {
    path.replace_extension(extension);
  }
  return {path.string(), read_file(path)};
}

}  // namespace

SourceRecord read_comtrade_record(const std::filesystem::path& path, const ChannelNames& names) {
  if (equals_ignoring_case(path.extension().string(), ".cff")) {
    const Section file{path.string(), read_file(path)};
    return RecordBuilder(extract_section(file, "CFG"), names)
        .read_data(extract_section(file, "DAT"));
  }
  return RecordBuilder(read_companion_file(path, ".cfg"), names)
      .read_data(read_companion_file(path, ".dat"));
}

}  // namespace zomara
