#include "coordinator/iec104/server.hpp"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <gtest/gtest.h>

#include "common/core/file_descriptor.hpp"
#include "common/input/grid_files.hpp"
#include "coordinator/iec104/frames.hpp"
#include "support/wait_until.hpp"

namespace zomara::iec104 {
namespace {

/// The server's port is taken until a test releases it.
class Iec104ServerRealTime : public testing::Test {
 protected:
  static FileDescriptor bind_socket(const char* address) {
    FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const timeval timeout{.tv_sec = 10};
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
      ::setsockopt(socket.get(), SOL_SOCKET, option, &timeout, sizeof timeout);
    }
    const sockaddr_in endpoint{AF_INET, 0, {::inet_addr(address)}};
    EXPECT_EQ(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&endpoint), sizeof endpoint),
              0);
    return socket;
  }

  static std::uint16_t get_port(const FileDescriptor& socket) {
    sockaddr_in endpoint{};
    socklen_t size = sizeof endpoint;
    ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&endpoint), &size);
    return ntohs(endpoint.sin_port);
  }

  void post_snapshot() {
    server.post_snapshot({.now = {MonotonicTime::clock::now()},
                          .is_available = true,
                          .values = std::vector<Value>(points.get_monitored_count())});
  }

  FileDescriptor open_connection(const char* source_address) {
    port_holder.reset();
    FileDescriptor socket = bind_socket(source_address);
    const sockaddr_in endpoint{AF_INET, htons(config.port), {htonl(INADDR_LOOPBACK)}};
    EXPECT_TRUE(wait_until([&] {
      post_snapshot();
      return ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&endpoint),
                       sizeof endpoint) == 0;
    }));
    return socket;
  }

  /// Returns the answer to STARTDT.
  static std::string start_transfer(const FileDescriptor& socket) {
    ::send(socket.get(), startdt.data(), startdt.size(), MSG_NOSIGNAL);
    std::string bytes(startdt.size(), '\0');
    bytes.resize(
        std::max<ssize_t>(0, ::recv(socket.get(), bytes.data(), bytes.size(), MSG_WAITALL)));
    return bytes;
  }

  bool wait_for_count(const std::string& name) {
    return wait_until([&] { return server.get_counters().at("iec104_" + name) > 0; });
  }

  std::optional<FileDescriptor> port_holder = bind_socket("127.0.0.1");
  const Iec104Config config{
      .port = get_port(*port_holder), .uses_tls = false, .masters = {{"ems", {"127.0.0.1"}}}};
  const Grid grid = load_grid();
  const PointList points{grid, 3};
  Server server{config, points, "127.0.0.1", {}, {}};
};

TEST_F(Iec104ServerRealTime, ListensOnceItsPortIsFreeAndOnlyToListedPeers) {
  EXPECT_TRUE(wait_for_count("listen_failures"));
  EXPECT_EQ(start_transfer(open_connection("127.0.0.2")), "");
  EXPECT_TRUE(wait_for_count("connections_refused"));
  EXPECT_EQ(start_transfer(open_connection("127.0.0.1")), startdt_confirmation);
}

TEST_F(Iec104ServerRealTime, DropsAMasterThatSendsWithoutReading) {
  const FileDescriptor socket = open_connection("127.0.0.1");
  std::string frames;
  for (int count = 0; count < 10'000; ++count) {
    frames += testfr;
  }
  EXPECT_TRUE(wait_until([&] {
    post_snapshot();
    return ::send(socket.get(), frames.data(), frames.size(), MSG_NOSIGNAL) < 0;
  }));
  EXPECT_TRUE(wait_for_count("connections_dropped"));
  EXPECT_EQ(start_transfer(open_connection("127.0.0.1")), startdt_confirmation);
}

}  // namespace
}  // namespace zomara::iec104
