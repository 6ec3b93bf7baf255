#include <arpa/inet.h>
#include <sys/socket.h>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <boost/crc.hpp>

#include "common/core/file_descriptor.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/protocol/routing.hpp"
#include "concentrator/phasor/server.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

constexpr GridTime frame_time{1'700'000'000s + 40ms};

PhasorStreams make_streams() {
  const Grid grid = load_grid();
  return {grid, list_served_substations(grid, {Role::concentrator, 0}, 2), 50};
}

Report make_report(std::uint32_t feeder, Duration offset, float frequency_hz) {
  return {.sample_time = frame_time + offset,
          .feeder = FeederId{feeder},
          .frequency_hz = frequency_hz,
          .voltage_pu = 1,
          .sampled_load_mw = 2.25,
          .breaker = BreakerState{}};
}

std::string make_command(std::uint8_t stream_id, PhasorRequest request) {
  std::string bytes = "\xaa\x42" + std::string(14, '\0');
  bytes[3] = command_frame_size;
  bytes[5] = static_cast<char>(stream_id);
  bytes[15] = static_cast<char>(request);
  const auto checksum = boost::crc<16, 0x1021, 0xffff, 0, false, false>(bytes.data(), bytes.size());
  return bytes + static_cast<char>(checksum >> 8) + static_cast<char>(checksum);
}

class TestClient {
 public:
  explicit TestClient(std::uint16_t port) : socket_(::socket(AF_INET, SOCK_STREAM, 0)) {
    const timeval timeout{.tv_sec = 10};
    ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(::connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
              0);
  }

  bool send_bytes(const std::string& bytes) {
    return ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
  }

  std::string receive_bytes(std::size_t size) {
    std::string bytes(size, '\0');
    bytes.resize(std::max<ssize_t>(0, ::recv(socket_.get(), bytes.data(), size, MSG_WAITALL)));
    return bytes;
  }

 private:
  FileDescriptor socket_;
};

TEST(PhasorTest, TsharkDecodesEveryStream) {
  if (std::system("command -v tshark >/dev/null") != 0) {
    GTEST_SKIP() << "tshark is not installed";
  }
  PhasorStreams streams = make_streams();
  for (const Report& report : {make_report(0, -40ms, 49.75), make_report(0, 0ms, 49.5),
                               make_report(459, -20ms, 49.25), make_report(459, 20ms, 49)}) {
    streams.add_report(report);
  }
  ASSERT_EQ(streams.get_stream_count(), 3);
  std::string bytes;
  for (std::uint16_t id = 1; id <= 3; ++id) {
    bytes += make_command(id, PhasorRequest::start_data);
    bytes += streams.make_response({id, PhasorRequest::send_header}, frame_time);
    bytes += streams.make_response({id, PhasorRequest::send_configuration_2}, frame_time);
    bytes += streams.make_data_frame(id, frame_time);
  }
  std::string dump;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    dump +=
        fmt::format("{} {:02x}", index % 1400 == 0 ? "\n000000" : "", std::uint8_t(bytes[index]));
  }
  const TemporaryDirectory directory;
  write_file(directory / "dump.txt", dump + '\n');
  const std::string command = fmt::format(
      "cd '{}' && text2pcap -q -T 4712,50000 dump.txt frames.pcap && "
      "tshark -n -r frames.pcap -O synphasor >decoded.txt",
      directory.get_path().string());
  ASSERT_EQ(std::system(command.c_str()), 0);
  const std::string text = read_file(directory / "decoded.txt");
  for (const char* expected :
       {"Number of PMU blocks included in the frame: 198",
        "Number of PMU blocks included in the frame: 64", "F460", "Actual frequency value: 49.5",
        "Actual frequency value: 49.125", "Rate of change of frequency: -6.25", "2.250",
        "Checksum Status: Good", "Clock failure, time not reliable", "Synchronization lost"}) {
    EXPECT_NE(text.find(expected), std::string::npos) << expected;
  }
  for (const char* unexpected : {"Malformed", "Checksum Status: Bad", "incorrect"}) {
    EXPECT_EQ(text.find(unexpected), std::string::npos) << unexpected;
  }
}

TEST(PhasorTest, FlagsMissingAndInterpolatedReadings) {
  PhasorStreams streams = make_streams();
  for (const Report& report : {make_report(0, 0ms, 50), make_report(1, -20ms, 50),
                               make_report(1, 20ms, 50), make_report(2, -320ms, 50)}) {
    streams.add_report(report);
  }
  const std::string frame = streams.make_data_frame(1, frame_time);
  EXPECT_EQ(frame[14], '\x21');
  EXPECT_EQ(frame[34], '\x23');
  EXPECT_EQ(frame[54], '\xa1');
}

TEST(PhasorTest, StationLabelsAreUniqueAscii) {
  std::vector<std::string> labels;
  for (const char* name :
       {"Harbour industrial 1", "Harbour industrial 2", "Север", "Запад", "~3", "F006"}) {
    labels.push_back(Station{name, labels.size()}.get_label());
  }
  EXPECT_THAT(labels, testing::ElementsAre("Harbour indust~1", "Harbour indust~2", "~3", "~4",
                                           "3~5", "F006"));
}

TEST(PhasorTest, ConfigurationCountChangesOnlyWithTheConfiguration) {
  const auto get_count = [](const std::string& name, double nominal_hz, GridTime time) {
    const std::string frame =
        encode_configuration_frame({1}, time, std::array{Station{name}}, nominal_hz, 40ms);
    return frame.substr(frame.size() - 6, 2);
  };
  EXPECT_EQ(get_count("Север", 50, {}), get_count("Север", 50, frame_time));
  EXPECT_NE(get_count("Север", 50, {}), get_count("Запад", 50, {}));
  EXPECT_NE(get_count("Север", 50, {}), get_count("Север", 60, {}));
}

TEST(PhasorTest, RejectsEveryCorruptedOrTruncatedCommand) {
  const std::string command = make_command(1, PhasorRequest::start_data);
  EXPECT_TRUE(decode_command_frame(command));
  for (std::size_t index = 0; index < command.size(); ++index) {
    std::string corrupted = command;
    corrupted[index] ^= 0x10;
    EXPECT_FALSE(decode_command_frame(corrupted));
    EXPECT_FALSE(decode_command_frame(command.substr(0, index)));
  }
}

TEST(PhasorServerTest, SendsConfigurationThenData) {
  PhasorStreams streams = make_streams();
  PhasorServer server(streams, {"127.0.0.1", 0});
  TestClient client(server.get_port());
  client.send_bytes(make_command(2, PhasorRequest::start_data) +
                    make_command(2, PhasorRequest::send_configuration_2));
  const std::string configuration =
      streams.make_response({2, PhasorRequest::send_configuration_2}, {});
  ASSERT_EQ(client.receive_bytes(configuration.size()), configuration);

  const Report report = make_report(200, 0ms, 49.9F);
  streams.add_report(report);
  server.publish_reports(frame_time + 125ms, {report});
  const std::string data = streams.make_data_frame(2, frame_time);
  EXPECT_EQ(client.receive_bytes(data.size()), data);
}

TEST(PhasorServerTest, PortInUseDisablesOnlyTheOutput) {
  const PhasorServer first(make_streams(), {"127.0.0.1", 0});
  PhasorServer second(make_streams(), {"127.0.0.1", first.get_port()});
  second.publish_reports(GridTime(1s), {});
  EXPECT_EQ(second.get_port(), 0);
  EXPECT_EQ(second.get_drop_count(), 0);
}

TEST(PhasorServerTest, DisconnectsClientThatNamesUnknownStream) {
  PhasorServer server(make_streams(), {"127.0.0.1", 0});
  TestClient client(server.get_port());
  client.send_bytes(make_command(4, PhasorRequest::send_header));
  EXPECT_EQ(client.receive_bytes(1), "");
  EXPECT_EQ(server.get_drop_count(), 1);
}

TEST(PhasorServerTest, DisconnectsClientThatDoesNotRead) {
  PhasorServer server(make_streams(), {"127.0.0.1", 0});
  TestClient client(server.get_port());
  const std::string command = make_command(1, PhasorRequest::send_configuration_2);
  for (int count = 0; count < 2'000'000 && client.send_bytes(command); ++count) {
  }
  EXPECT_EQ(server.get_drop_count(), 1);
}

TEST(PhasorTest, FlagsUnmeasuredFrequencyAsMissing) {
  PhasorStreams streams = make_streams();
  for (const Report& report :
       {make_report(0, 0ms, 0), make_report(1, -20ms, 50), make_report(1, 20ms, 0)}) {
    streams.add_report(report);
  }
  EXPECT_EQ(streams.make_data_frame(1, frame_time), make_streams().make_data_frame(1, frame_time));
}

TEST(PhasorTest, ListensOnceItsPortIsFree) {
  auto first = std::make_unique<PhasorServer>(make_streams(), Endpoint{"127.0.0.1", 0});
  const std::uint16_t port = first->get_port();
  PhasorServer second(make_streams(), {"127.0.0.1", port});
  second.publish_reports(frame_time, {});
  EXPECT_EQ(second.get_port(), 0);
  first.reset();
  second.publish_reports(frame_time + 1s, {});
  EXPECT_EQ(second.get_port(), port);
}

}  // namespace
}  // namespace zomara
