#include "common/transport/exit_detector.hpp"

#include <future>
#include <utility>

#include <gtest/gtest.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "common/core/time.hpp"

namespace zomara {
namespace {

TEST(ExitDetectorRealTime, ReportsAClosedPortAndNotAClosedConnection) {
  boost::asio::io_context context;
  boost::asio::ip::tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  const NodeConfig config{.self = {{Role::store, 0}},
                          .peers = {{.id = {Role::store, 2},
                                     .address = "127.0.0.1",
                                     .first_port = acceptor.local_endpoint().port()}}};
  std::promise<std::uint32_t> exit;
  std::future<std::uint32_t> exited_index = exit.get_future();
  const ExitDetector detector(config, 0, [&](std::uint32_t index) { exit.set_value(index); });
  acceptor.accept().close();
  auto connection = acceptor.accept();
  EXPECT_EQ(exited_index.wait_for(0s), std::future_status::timeout);
  acceptor.close();
  connection.close();
  ASSERT_EQ(exited_index.wait_for(30s), std::future_status::ready);
  EXPECT_EQ(exited_index.get(), 2);
}

}  // namespace
}  // namespace zomara
