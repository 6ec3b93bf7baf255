#include "devices/daemon/breaker_device.hpp"

#include <gtest/gtest.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

namespace asio = boost::asio;

TEST(BreakerDevice, EachResponseOfAPollKeepsItsBreakersReachable) {
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  const TemporaryDirectory directory;
  const UtcClock clock(directory / "bus");
  const Grid grid{.feeders = {{.name = "F1"}}};
  BreakerBank bank(directory / "data", {{FeederId{0}, 0}});
  const FeederPoints row{
      .breaker_device = {"modbus", "127.0.0.1", acceptor.local_endpoint().port(), 1},
      .breaker = {.closed = {ModbusTable::coil, 1}, .open = ModbusPoint{ModbusTable::coil, 4}}};
  const GridTime start_time = clock.get_now().grid;
  const BreakerDevice device({row}, grid, clock, bank);
  asio::ip::tcp::socket socket = acceptor.accept();
  std::array<std::uint8_t, 12> request{};
  asio::read(socket, asio::buffer(request));
  GridTime response_time;
  for (int count = 0; count < 3; ++count) {  // A poll and a half.
    const std::array<std::uint8_t, 10> response = {
        request[0], request[1], 0, 0, 0, 4, 1, 1, 1, static_cast<std::uint8_t>(request[9] % 2)};
    response_time = clock.get_now().grid;
    boost::system::error_code error;
    asio::write(socket, asio::buffer(response), error);
    asio::read(socket, asio::buffer(request), error);
    if (clock.get_now().grid - start_time >= response_timeout) {
      GTEST_SKIP() << "the host stalled for longer than response_timeout";
    }
    ASSERT_FALSE(error) << error.message();
  }
  EXPECT_TRUE(bank.get_tracker(FeederId{0}).is_reachable(response_time + device_timeout));
}

}  // namespace
}  // namespace zomara
