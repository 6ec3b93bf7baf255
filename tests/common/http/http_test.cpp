#include <arpa/inet.h>

#include <array>
#include <deque>
#include <future>

#include <gmock/gmock.h>

#include "common/core/file_descriptor.hpp"
#include "common/http/client.hpp"
#include "common/http/server.hpp"
#include "common/input/files.hpp"
#include "ops/deployment/certificate_authority.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

/// A plain socket to the test's own server, for input that `send_http_request` cannot produce.
class RawConnection {
 public:
  explicit RawConnection(std::uint16_t port) : socket_(::socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
              0);
  }

  /// Returns all that the server sends until it closes the connection.
  std::string exchange_bytes(std::string_view request) {
    send(socket_.get(), request.data(), request.size(), MSG_NOSIGNAL);
    std::string response;
    std::array<char, 4096> buffer{};
    for (ssize_t size = 0; (size = recv(socket_.get(), buffer.data(), buffer.size(), 0)) > 0;) {
      response.append(buffer.data(), size);
    }
    return response;
  }

 private:
  FileDescriptor socket_;
};

void echo_request(const HttpRequest& request, const HttpResponder& respond) {
  respond(
      {.body = request.method + '|' + request.target + '|' + request.token + '|' + request.body});
}

struct Http : testing::Test {
  void start_server(const HttpHandler& handler = echo_request, const HttpLimits& limits = {}) {
    server.emplace(Endpoint{endpoint.address, 0}, server_tls, handler, limits);
    endpoint.port = server->get_port();
  }

  void enable_tls() {
    const auto& path = directory.get_path();
    server_tls = {path / "authority.pem", path / "certificate.pem", path / "key.pem"};
    client_tls = {.authority = server_tls->authority};
    const CertificateAuthority authority;
    write_file(server_tls->authority, authority.get_certificate_pem());
    authority.issue_certificate("coordinator", {.address = "127.0.0.1"}, *server_tls);
  }

  HttpResult send_request(const HttpRequest& request = {.target = "/"}, Duration timeout = 30s) {
    return send_http_request(endpoint, client_tls, request, timeout);
  }

  std::string exchange_bytes(std::string_view request) {
    return RawConnection(endpoint.port).exchange_bytes(request);
  }

  TemporaryDirectory directory;
  Endpoint endpoint{"127.0.0.1"};
  std::optional<TlsFiles> server_tls;
  std::optional<TlsFiles> client_tls;
  std::optional<HttpServer> server;
};

TEST_F(Http, CompressesOnlyForAClientThatAcceptsGzip) {
  start_server();
  const auto get_body = [&](const char* encodings) {
    return send_request(
               {"POST", "/", "", std::string(9'000, 'a'), {{"Accept-Encoding", encodings}}})
        .response.value()
        .body;
  };
  EXPECT_THAT(get_body("br, GZIP;q=0.5"), StartsWith("\x1f\x8b"));
  EXPECT_THAT(get_body("identity"), StartsWith("POST"));
  EXPECT_THAT(get_body("gzip; q=0.0"), StartsWith("POST"));
}

TEST_F(Http, ClientReusesItsConnection) {
  enable_tls();
  start_server();
  HttpClient client(endpoint, client_tls);
  EXPECT_EQ(client.send_request({.target = "/a"}, 30s).response.value().body, "GET|/a||");
  remove(client_tls->authority);  // A second handshake would fail.
  EXPECT_EQ(client.send_request({.target = "/b"}, 30s).response.value().body, "GET|/b||");
}

TEST_F(Http, DeliversTheMethodTargetTokenAndBody) {
  start_server();
  const std::string body(1'000'000, 'x');
  EXPECT_EQ(send_request({"POST", "/a?b=c", "secret", body}).response.value().body,
            "POST|/a?b=c|secret|" + body);
}

TEST_F(Http, AnswersPipelinedRequestsOnOneConnectionAndOmitsTheBodyForHead) {
  start_server();
  const std::string response = exchange_bytes(
      "GET /first HTTP/1.1\r\n\r\nHEAD /second HTTP/1.1\r\n\r\n"
      "GET /third HTTP/1.1\r\nauthorization: bearer t\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(response, HasSubstr("GET|/first||"));
  EXPECT_THAT(response, testing::Not(HasSubstr("second")));
  EXPECT_THAT(response, testing::EndsWith("GET|/third|t|"));
}

TEST_F(Http, RefusesOversizedAndMalformedRequests) {
  start_server(echo_request, {.max_header_size = 1024, .max_body_size = 8});
  EXPECT_EQ(send_request({"POST", "/", "", "12345678"}).response.value().status, 200);
  EXPECT_EQ(send_request({"POST", "/", "", std::string(500'000, 'x')}).response.value().status,
            413);
  EXPECT_THAT(exchange_bytes("POST / HTTP/1.0\r\nContent-Length: 9\r\n\r\n123456789"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(exchange_bytes("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n9\r\n123456789"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_EQ(send_request({.target = std::string("/").append(5000, 'x')}).response.value().status,
            431);
  EXPECT_THAT(exchange_bytes("not http\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_F(Http, ClosesAConnectionWithAnIncompleteRequestAtTheTimeout) {
  start_server(echo_request, {.transfer_timeout = 20ms});
  EXPECT_EQ(exchange_bytes("GET / HT"), "");
}

TEST_F(Http, EvictsTheOldestIdleConnectionAtTheLimit) {
  start_server(echo_request, {.max_connection_count = 2});
  RawConnection oldest(endpoint.port);
  RawConnection newer(endpoint.port);
  EXPECT_EQ(send_request().response.value().status, 200);
  EXPECT_EQ(oldest.exchange_bytes("GET / HTTP/1.0\r\n\r\n"), "");
  EXPECT_THAT(newer.exchange_bytes("GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(Http, ConnectionsWithoutATokenEvictEachOtherFirst) {
  const auto has_token = [](const HttpRequest& request) { return request.token == "secret"; };
  enable_tls();
  start_server(echo_request, {.max_connection_count = 4, .is_authenticated = has_token});
  HttpClient client(endpoint, client_tls);
  ASSERT_TRUE(client.send_request({.target = "/", .token = "secret"}, 30s).response);
  std::deque<RawConnection> connections;
  for (int index = 0; index < 8; ++index) {
    connections.emplace_back(endpoint.port);
  }
  ASSERT_TRUE(send_request().response);  // The server has accepted all of them.
  remove(client_tls->authority);         // A second handshake would fail.
  EXPECT_TRUE(client.send_request({.target = "/", .token = "secret"}, 30s).response);
}

TEST_F(Http, AnswersForAHandlerThatThrowsOrNeverResponds) {
  const auto handler = [](const HttpRequest& request, const HttpResponder&) {
    if (request.target == "/throw") {
      throw std::runtime_error("handler failure");
    }
  };
  start_server(handler, {.handler_timeout = 10ms});
  EXPECT_EQ(send_request({.target = "/throw"}).response.value().status, 500);
  EXPECT_EQ(send_request().response.value().status, 504);
}

TEST_F(Http, ClientTimesOutAndTheResponderOutlivesTheServer) {
  std::promise<HttpResponder> promise;
  start_server(
      [&](const HttpRequest&, const HttpResponder& respond) { promise.set_value(respond); });
  EXPECT_THAT(send_request({.target = "/"}, 500ms).error, HasSubstr("timed out"));
  const HttpResponder respond = promise.get_future().get();
  server.reset();
  EXPECT_NO_THROW(respond({}));
}

TEST_F(Http, LineBreakInAHeaderValueAddsNoHeader) {
  start_server([](const HttpRequest&, const HttpResponder& respond) {
    respond({.headers = {{"X-Name", "a\r\nX-Other: b"}}});
  });
  EXPECT_THAT(exchange_bytes("GET / HTTP/1.0\r\n\r\n"), testing::Not(HasSubstr("X-Other")));
  EXPECT_THAT(send_request({.target = "/", .token = "a\nb"}).error, HasSubstr("line break"));
}

TEST_F(Http, ServerNeedsAFreePortReadableKeysAndTlsOffLoopback) {
  start_server();
  EXPECT_INPUT_ERROR(HttpServer(endpoint, {}, echo_request), "cannot listen");
  // The guard runs before the address is parsed, so this never opens a socket.
  EXPECT_INPUT_ERROR(HttpServer({"not-loopback", 0}, {}, echo_request), "needs TLS");
  server_tls = {.certificate = directory.get_path() / "missing.pem"};
  EXPECT_INPUT_ERROR(start_server(), "missing.pem");
}

TEST_F(Http, TlsServesOnlyAClientThatTrustsTheAuthority) {
  enable_tls();
  start_server();
  EXPECT_EQ(send_request().response.value().body, "GET|/||");
  write_file(client_tls->authority, CertificateAuthority().get_certificate_pem());
  EXPECT_FALSE(send_request().response);
  client_tls.reset();
  EXPECT_FALSE(send_request().response);
}

TEST_F(Http, ClientRejectsACertificateForAnotherAddress) {
  enable_tls();
  endpoint.address = "127.0.0.2";
  start_server();
  EXPECT_THAT(send_request().error, HasSubstr("certificate verify failed"));
}

TEST_F(Http, RefusesFromTheHeaderWithoutWaitingForTheBody) {
  start_server(echo_request,
               {.check_header = [](const HttpRequest& request, std::size_t body_size, std::size_t) {
                 return HttpResponse{429, request.target + std::to_string(body_size)};
               }});
  EXPECT_THAT(exchange_bytes("POST /a HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n"),
              testing::EndsWith("/a2000000"));
  EXPECT_THAT(exchange_bytes("POST /b HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"),
              testing::EndsWith("/b0"));
}

TEST_F(Http, ChecksAChunkedBodyByItsReceivedSize) {
  start_server(echo_request,
               {.check_header = [](const HttpRequest&, std::size_t body_size, std::size_t) {
                 return body_size > 5 ? std::optional(HttpResponse{429}) : std::nullopt;
               }});
  const std::string prefix =
      "POST / HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n";
  EXPECT_THAT(exchange_bytes(prefix + "0\r\n\r\n"), testing::EndsWith("|abc"));
  EXPECT_THAT(exchange_bytes(prefix + "3\r\ndef\r\n0\r\n\r\n"), StartsWith("HTTP/1.1 429"));
}

}  // namespace
}  // namespace zomara
