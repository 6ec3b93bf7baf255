#include "common/curl/transfer.hpp"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <array>
#include <thread>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/core/file_descriptor.hpp"

namespace zomara {
namespace {

/// Sends `response` on each connection to a free port of the loopback address `address`.
class MockReceiver {
 public:
  MockReceiver(const char* address, std::string response) {
    sockaddr_in endpoint{AF_INET, 0, {::inet_addr(address)}};
    socklen_t size = sizeof endpoint;
    EXPECT_EQ(::bind(listener_.get(), reinterpret_cast<const sockaddr*>(&endpoint), size), 0);
    EXPECT_EQ(::listen(listener_.get(), 1), 0);
    ::getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&endpoint), &size);
    url_ = fmt::format("http://{}:{}/", address, ntohs(endpoint.sin_port));
    thread_ = std::jthread([this, response = std::move(response)] { serve_requests(response); });
  }
  ~MockReceiver() { ::shutdown(listener_.get(), SHUT_RDWR); }

  const std::string& get_url() const { return url_; }

 private:
  void serve_requests(const std::string& response) const {
    for (int socket = 0; (socket = ::accept(listener_.get(), nullptr, nullptr)) >= 0;) {
      const FileDescriptor connection(socket);
      std::array<char, 1024> request{};
      ::recv(socket, request.data(), request.size(), 0);
      ::send(socket, response.data(), response.size(), MSG_NOSIGNAL);
    }
  }

  FileDescriptor listener_{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::string url_;
  std::jthread thread_;
};

TEST(UrlTransfer, StatusCountsIfADiscardedBodyIsIncomplete) {
  const MockReceiver receiver("127.0.0.1", "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n");
  const UrlResult result = transfer_url({.url = receiver.get_url()}, false);
  EXPECT_EQ(result.error, "");
  EXPECT_EQ(result.status, 200);
  EXPECT_NE(transfer_url({.url = receiver.get_url(), .max_response_size = 9}, false).error, "");
}

// NOLINTBEGIN(concurrency-mt-unsafe): the receivers' threads do not read the environment.
TEST(UrlTransfer, HostsOfNoProxyBypassTheProxy) {
  const MockReceiver receiver("127.0.0.2", "HTTP/1.1 204 No Content\r\n\r\n");
  const MockReceiver proxy("127.0.0.1", "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n");
  ::setenv("http_proxy", proxy.get_url().c_str(), 1);
  for (const auto& [hosts, status] :
       {std::pair("127.0.0.3", 502), {"127.0.0.3,127.0.0.2", 204}, {"*", 204}}) {
    ::setenv("no_proxy", hosts, 1);
    EXPECT_EQ(transfer_url({.url = receiver.get_url()}, false).status, status) << hosts;
  }
  ::unsetenv("http_proxy");
  ::unsetenv("no_proxy");
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace
}  // namespace zomara
