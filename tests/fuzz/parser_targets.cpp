#include "common/bus/frame.hpp"
#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/protocol/bundle.hpp"
#include "common/protocol/envelope.hpp"
#include "common/protocol/packing.hpp"
#include "common/protocol/report_frame.hpp"
#include "fuzz/targets.hpp"
#include "sim/scenario/scenario.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

using Seeds = std::vector<std::string>;

constexpr GridTime now{1000s};
const std::filesystem::path source_directory = ZOMARA_SOURCE_DIRECTORY;

/// A node that is its own peer, and the one datagram that it has sealed.
struct SealedDatagram {
  SealedDatagram() {
    authenticator.replace_keys(keys, std::nullopt, std::array{PeerKeys{{}, keys.public_key}});
    authenticator.seal_envelope(now, {}, "payload", bytes);
  }

  KeyPair keys = derive_key_pair(generate_key_seed());
  Authenticator authenticator{{}, keys, Channel::control, now};
  std::string bytes = std::string(7 + envelope_overhead, '\0');
};

const SealedDatagram& get_sealed_datagram() {
  static const SealedDatagram sealed;
  return sealed;
}

bool run_envelope(std::string_view input) {
  Authenticator receiver = get_sealed_datagram().authenticator;
  const bool is_accepted = receiver.open_envelope(now, input).status == EnvelopeStatus::accepted;
  check_property(is_accepted == (input == get_sealed_datagram().bytes),
                 "only the sealed datagram is accepted");
  return is_accepted;
}

bool run_bundle(std::string_view input) {
  return unpack_bundle(input, [](const RoutedEnvelope& envelope) {
    check_property(BundleWriter().add_envelope(envelope),
                   "an unpacked envelope fits an empty bundle");
  });
}

Seeds make_bundle_seeds() {
  BundleWriter writer;
  writer.add_envelope({{Role::relay, 1}, get_sealed_datagram().bytes});
  writer.add_envelope({{Role::relay, 2}, get_sealed_datagram().bytes});
  return {std::string(writer.get_bytes())};
}

bool run_report(std::string_view input) {
  const std::optional<Report> report = decode_report(input);
  check_property(!report || decode_report(view_bytes(encode_report(*report))),
                 "a decoded report can be encoded and decoded again");
  return report.has_value();
}

bool run_report_frame(std::string_view input) {
  const std::optional<ReportFrame> frame = decode_report_frame(input);
  const std::optional<std::string> bytes = frame ? encode_report_frame(*frame) : std::nullopt;
  check_property(!bytes || decode_report_frame(*bytes),
                 "a decoded frame can be encoded and decoded again");
  return frame.has_value();
}

Seeds make_report_frame_seeds() {
  const auto reading = std::make_shared<wire::Message>();
  reading->mutable_meter_reading()->add_output_mw(1);
  reading->mutable_meter_reading()->add_output_mvar(1);
  const auto status = std::make_shared<wire::Message>();
  status->mutable_relay_status()->add_operation_counts(1);
  return {encode_report_frame({{{.sample_time = now}, {.feeder = FeederId{1}, .frequency_hz = 50}},
                               {{{Role::meter, 1}, reading}, {{Role::relay, 1}, status}}})
              .value()};
}

bool run_bus_frame(std::string_view input) {
  const std::optional<FramePart> part = parse_frame_part(input);
  check_property(!part || encode_frame_part(*part) == input, "a frame has one encoding");
  const std::vector<PackedCommand> commands = parse_command_batch(input);
  return part || (!commands.empty() && unpack_command(commands.front()));
}

Seeds make_bus_seeds() {
  return {encode_frame_part({{to_nanoseconds(now), 0, 1}, {{FeederId{1}, {50, 1, 2, 0}}}}),
          std::string(view_bytes(pack_command({}, now)))};
}

constexpr std::array grid_file_names = {"dispatch.csv", "feeders.csv", "lines.csv",
                                        "substations.csv", "units.csv"};

/// The first byte selects the file of the built-in grid that the rest replaces.
bool run_grid_csv(std::string_view input) {
  const TemporaryDirectory directory;
  const auto file_index = consume_struct<std::uint8_t>(input).value_or(0) % grid_file_names.size();
  copy_grid_files({}, directory.get_path());
  write_file(directory / grid_file_names[file_index], input);
  try {
    load_grid(directory.get_path());
    return true;
  } catch (const InputError&) {
    return false;
  }
}

Seeds make_csv_seeds() {
  Seeds seeds;
  for (const char* name : grid_file_names) {
    seeds.push_back(static_cast<char>(seeds.size()) +
                    read_file(source_directory / "data/zomara" / name));
  }
  return seeds;
}

bool run_scenario(std::string_view input) {
  static const auto grid = std::make_shared<const Grid>(load_grid());
  try {
    format_scenario(parse_scenario(std::string(input), "fuzz.toml", grid));
    return true;
  } catch (const InputError&) {
    return false;
  }
}

Seeds make_scenario_seeds() {
  Seeds seeds;
  for (const auto& entry : std::filesystem::directory_iterator(source_directory / "scenarios")) {
    if (entry.path().extension() == ".toml" && run_scenario(read_file(entry.path()))) {
      seeds.push_back(read_file(entry.path()));
    }
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_parser_targets() {
  return {{"envelope", run_envelope, [] { return Seeds{get_sealed_datagram().bytes}; }},
          {"bundle", run_bundle, make_bundle_seeds},
          {"report", run_report, [] { return Seeds{std::string(view_bytes(encode_report({})))}; }},
          {"report_frame", run_report_frame, make_report_frame_seeds},
          {"bus_frame", run_bus_frame, make_bus_seeds},
          {"grid_csv", run_grid_csv, make_csv_seeds},
          {"scenario", run_scenario, make_scenario_seeds}};
}

}  // namespace zomara
