#include "common/http/client.hpp"

#include <functional>
#include <utility>

#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "common/http/tls_context.hpp"

namespace zomara {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

constexpr std::size_t max_response_size = 256 * 1024 * 1024;

/// A completion handler. Operations are asynchronous because only those obey a stream's timeout.
struct ThrowOnError {
  void operator()(beast::error_code error, std::size_t /*size*/ = 0) const {
    if (error) {
      throw std::runtime_error(error == beast::error::timeout ? "timed out" : error.message());
    }
  }
};

void wait_for_completion(asio::io_context& io_context) {
  io_context.restart();
  io_context.run();
}

http::request<http::string_body> make_message(const Endpoint& endpoint,
                                              const HttpRequest& request) {
  if ((request.method + request.target + request.token).find_first_of(" \r\n") !=
      std::string::npos) {
    throw std::runtime_error("the method, target or token contains a space or a line break");
  }
  http::request<http::string_body> message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(http::field::host, to_string(endpoint));
  if (!request.token.empty()) {
    message.set(http::field::authorization, "Bearer " + request.token);
  }
  if (!request.body.empty()) {
    message.set(http::field::content_type, "application/json");
  }
  for (const auto& [name, value] : request.headers) {
    message.set(name, value);
  }
  message.body() = request.body;
  message.prepare_payload();
  return message;
}

template <typename Stream>
HttpResponse exchange_messages(asio::io_context& io_context, Stream& stream,
                               const http::request<http::string_body>& request,
                               const std::function<void()>& handle_progress) {
  http::async_write(stream, request, ThrowOnError());
  wait_for_completion(io_context);
  beast::flat_buffer buffer;
  buffer.reserve(64 * 1024);  // Beast reads at most the buffer's capacity at a time.
  http::response_parser<http::string_body> parser;
  parser.body_limit(max_response_size);
  parser.skip(request.method() == http::verb::head);
  while (!parser.is_done()) {
    http::async_read_some(stream, buffer, parser, ThrowOnError());
    wait_for_completion(io_context);
    handle_progress();
  }

  auto& message = parser.get();
  HttpResponse response{.status = static_cast<int>(message.result_int()),
                        .body = std::move(message.body()),
                        .content_type = std::string(message[http::field::content_type])};
  for (const auto& field : message) {
    response.headers.emplace_back(field.name_string(), field.value());
  }
  return response;
}

}  // namespace

struct HttpClient::Connection {
  void connect_to(const Endpoint& endpoint, const std::optional<TlsFiles>& tls) {
    if (!tls && !endpoint.is_loopback()) {
      throw std::runtime_error("not a loopback address, so it needs TLS");
    }
    stream.async_connect({asio::ip::make_address(endpoint.address), endpoint.port}, ThrowOnError());
    wait_for_completion(io_context);
    stream.socket().set_option(asio::ip::tcp::no_delay(true));
    if (!tls) {
      return;
    }
    tls_stream.emplace(stream, tls_context.emplace(make_tls_context(*tls)));
    tls_stream->set_verify_mode(asio::ssl::verify_peer);
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls_stream->native_handle()),
                                      endpoint.address.c_str()) != 1) {
      throw std::runtime_error("the address cannot be checked against a certificate");
    }
    tls_stream->async_handshake(asio::ssl::stream_base::client, ThrowOnError());
    wait_for_completion(io_context);
  }

  asio::io_context io_context{1};
  beast::tcp_stream stream{io_context};
  std::optional<asio::ssl::context> tls_context;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls_stream;
};

HttpClient::HttpClient(Endpoint endpoint, std::optional<TlsFiles> tls, bool is_keep_alive)
    : endpoint_(std::move(endpoint)), tls_(std::move(tls)), is_keep_alive_(is_keep_alive) {}

HttpClient::~HttpClient() = default;

HttpResult HttpClient::send_request(const HttpRequest& request, Duration timeout,
                                    TimeoutScope scope) {
  bool is_connected = false;
  try {
    auto message = make_message(endpoint_, request);
    message.keep_alive(is_keep_alive_);
    auto connection = connection_ ? std::move(connection_) : std::make_unique<Connection>();
    connection->stream.expires_after(timeout);
    if (!connection->stream.socket().is_open()) {
      connection->connect_to(endpoint_, tls_);
    }
    is_connected = true;
    const auto handle_progress = [&] {
      if (scope == TimeoutScope::inactivity) {
        connection->stream.expires_after(timeout);
      }
    };
    HttpResponse response = connection->tls_stream
                                ? exchange_messages(connection->io_context, *connection->tls_stream,
                                                    message, handle_progress)
                                : exchange_messages(connection->io_context, connection->stream,
                                                    message, handle_progress);
    connection_ = is_keep_alive_ ? std::move(connection) : nullptr;
    return {.response = std::move(response)};
  } catch (const std::exception& error) {
    return {.error = fmt::format("{}: {}", to_string(endpoint_), error.what()),
            .is_connected = is_connected};
  }
}

HttpResult send_http_request(const Endpoint& endpoint, const std::optional<TlsFiles>& tls,
                             const HttpRequest& request, Duration timeout, TimeoutScope scope) {
  return HttpClient(endpoint, tls, false).send_request(request, timeout, scope);
}

}  // namespace zomara
