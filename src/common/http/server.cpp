#include "common/http/server.hpp"

#include <algorithm>
#include <mutex>
#include <thread>
#include <utility>

#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "common/http/compression.hpp"
#include "common/http/tls_context.hpp"

namespace zomara {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

HttpResponse make_error(int status, std::string_view reason, std::string_view message) {
  return {status, fmt::format(R"({{"reason":"{}","message":"{}"}})", reason, message)};
}

HttpRequest convert_request(http::request<http::string_body> message) {
  HttpRequest request{.method = std::string(message.method_string()),
                      .target = std::string(message.target()),
                      .body = std::move(message.body())};
  const beast::string_view scheme = "Bearer ";
  const beast::string_view authorization = message[http::field::authorization];
  if (beast::iequals(authorization.substr(0, scheme.size()), scheme)) {
    request.token = std::string(authorization.substr(scheme.size()));
  }
  if (const beast::string_view via = message[http::field::via]; !via.empty()) {
    request.headers.emplace_back("Via", via);
  }
  return request;
}

/// Responders share it with the server, so that they can outlive its event loop.
struct ResponseChannel {
  std::mutex mutex;
  asio::io_context* io_context = nullptr;  ///< Null once the server has stopped.
};

struct ServerState {
  HttpHandler handler;
  HttpLimits limits;
  std::optional<asio::ssl::context> tls;
  std::shared_ptr<ResponseChannel> channel = std::make_shared<ResponseChannel>();
};

/// Reads and answers one request at a time. Its pending operations own it.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, ServerState& server)
      : server_(server), stream_(std::move(socket)), handler_timer_(stream_.get_executor()) {}

  void start() {
    beast::error_code ignored;
    stream_.socket().set_option(tcp::no_delay(true), ignored);
    if (!server_.tls) {
      read_request();
      return;
    }
    tls_stream_.emplace(stream_, *server_.tls);
    stream_.expires_after(server_.limits.transfer_timeout);
    tls_stream_->async_handshake(asio::ssl::stream_base::server,
                                 [self = shared_from_this()](beast::error_code error) {
                                   if (!error) {
                                     self->read_request();
                                   }
                                 });
  }

  void close() {
    stream_.close();
    handler_timer_.cancel();
  }

  /// Returns the largest time while the handler has the request.
  MonotonicTime get_idle_since() const { return idle_since_; }
  bool is_authenticated() const { return is_authenticated_; }

 private:
  using Serializer = http::response_serializer<http::string_body>;

  template <typename Operation>
  void visit_stream(Operation operation) {
    if (tls_stream_) {
      operation(*tls_stream_);
    } else {
      operation(stream_);
    }
  }

  void read_request() {
    idle_since_ = MonotonicTime::clock::now();
    parser_.emplace();
    checked_size_.reset();
    parser_->header_limit(server_.limits.max_header_size);
    parser_->body_limit(server_.limits.max_body_size);
    stream_.expires_after(server_.limits.transfer_timeout);
    read_request_part();
  }

  // http::async_read of Boost 1.74 skips the body limit if body bytes arrive with the header.
  void read_request_part() {
    visit_stream([&](auto& stream) {
      http::async_read_some(
          stream, buffer_, *parser_,
          beast::bind_front_handler(&Connection::handle_read, shared_from_this()));
    });
  }

  void handle_read(beast::error_code error, std::size_t /*size*/) {
    is_keep_alive_ = false;
    is_head_ = false;
    if (!error) {
      continue_request();
    } else if (error == http::error::body_limit) {
      write_response(make_error(
          413, "body_too_large",
          fmt::format("The request body exceeds {} bytes.", server_.limits.max_body_size)));
    } else if (error == http::error::header_limit) {
      write_response(make_error(
          431, "header_too_large",
          fmt::format("The request header exceeds {} bytes.", server_.limits.max_header_size)));
    } else if (error != http::error::end_of_stream &&
               error.category() == make_error_code(http::error::bad_method).category()) {
      write_response(make_error(400, "invalid_request", "Malformed HTTP: " + error.message()));
    }
  }

  void continue_request() {
    const HttpLimits& limits = server_.limits;
    if (limits.check_header && parser_->is_header_done()) {
      const std::size_t size = parser_->content_length().value_or(parser_->get().body().size());
      if (const auto previous_size = std::exchange(checked_size_, size); previous_size != size) {
        const HttpRequest header =
            convert_request(http::request<http::string_body>(parser_->get().base()));
        if (auto refusal = limits.check_header(header, size, previous_size.value_or(0))) {
          return write_response(std::move(*refusal));
        }
      }
    }
    parser_->is_done() ? dispatch_request() : read_request_part();
  }

  void dispatch_request() {
    idle_since_ = MonotonicTime::max();
    is_keep_alive_ = parser_->keep_alive();
    accepts_gzip_ = accepts_gzip(std::string(parser_->get()[http::field::accept_encoding]));
    is_head_ = parser_->get().method() == http::verb::head;
    if (is_head_) {
      parser_->get().method(http::verb::get);
    }
    const std::uint64_t index = response_count_;
    handler_timer_.expires_after(server_.limits.handler_timeout);
    handler_timer_.async_wait([self = shared_from_this(), index](beast::error_code error) {
      if (!error) {
        self->complete_request(index, make_error(504, "timeout", "The request timed out."));
      }
    });
    try {
      HttpRequest request = convert_request(parser_->release());
      is_authenticated_ = is_authenticated_ || server_.limits.is_authenticated(request);
      server_.handler(std::move(request), make_responder(index));
    } catch (const std::exception&) {
      complete_request(index, make_error(500, "internal_error", "The request handler failed."));
    }
  }

  HttpResponder make_responder(std::uint64_t index) {
    return
        [channel = server_.channel, connection = weak_from_this(), index](HttpResponse response) {
          const std::lock_guard lock(channel->mutex);
          if (channel->io_context == nullptr) {
            return;
          }
          asio::post(*channel->io_context,
                     [connection, index, response = std::move(response)]() mutable {
                       if (const auto self = connection.lock()) {
                         self->complete_request(index, std::move(response));
                       }
                     });
        };
  }

  /// The responder and the handler timer both call this; the first call wins.
  void complete_request(std::uint64_t index, HttpResponse response) {
    if (index == response_count_) {
      ++response_count_;
      handler_timer_.cancel();
      write_response(std::move(response));
    }
  }

  void write_response(HttpResponse response) {
    idle_since_ = MonotonicTime::clock::now();
    if (accepts_gzip_) {
      compress_response(response);
    }
    response_ = {};
    response_.result(response.status);
    response_.keep_alive(is_keep_alive_);
    response_.set(http::field::content_type, response.content_type);
    for (const auto& [name, value] : response.headers) {
      response_.set(name, value.substr(0, value.find_first_of("\r\n")));
    }
    response_.content_length(response.body.size());
    if (!is_head_) {
      response_.body() = std::move(response.body);
    }
    serializer_ = std::make_unique<Serializer>(response_);
    write_response_part();
  }

  void write_response_part() {
    stream_.expires_after(server_.limits.transfer_timeout);
    visit_stream([&](auto& stream) {
      http::async_write_some(
          stream, *serializer_,
          beast::bind_front_handler(&Connection::handle_write, shared_from_this()));
    });
  }

  void handle_write(beast::error_code error, std::size_t /*size*/) {
    if (!error && !serializer_->is_done()) {
      return write_response_part();
    }
    serializer_.reset();
    response_ = {};
    if (!error && is_keep_alive_) {
      read_request();
    } else if (!error) {
      idle_since_ = MonotonicTime::min();
      stream_.socket().shutdown(tcp::socket::shutdown_send, error);
      stream_.expires_after(drain_timeout);
      drain_input(error, 0);
    }
  }

  /// Closing with unread input would reset the connection before the client reads the response.
  void drain_input(beast::error_code error, std::size_t /*size*/) {
    if (!error) {
      buffer_.clear();
      stream_.async_read_some(
          buffer_.prepare(server_.limits.max_header_size),
          beast::bind_front_handler(&Connection::drain_input, shared_from_this()));
    }
  }

  static constexpr Duration drain_timeout = 2s;

  ServerState& server_;
  beast::tcp_stream stream_;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls_stream_;
  asio::steady_timer handler_timer_;
  beast::flat_buffer buffer_{4 * server_.limits.max_header_size};
  std::optional<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
  std::unique_ptr<Serializer> serializer_;
  std::optional<std::size_t> checked_size_;  ///< The last `body_size` passed to `check_header`.
  MonotonicTime idle_since_ = MonotonicTime::clock::now();
  std::uint64_t response_count_ = 0;
  bool is_authenticated_ = !server_.limits.is_authenticated;
  bool is_keep_alive_ = false;
  bool is_head_ = false;
  bool accepts_gzip_ = false;
};

}  // namespace

struct HttpServer::Implementation {
  void accept_connection() {
    acceptor.async_accept([this](beast::error_code error, tcp::socket socket) {
      if (error) {  // Such as no free descriptor: an immediate retry would spin.
        retry_timer.expires_after(50ms);
        retry_timer.async_wait([this](beast::error_code) { accept_connection(); });
        return;
      }
      enforce_connection_limit();
      const auto connection = std::make_shared<Connection>(std::move(socket), state);
      connections.push_back(connection);
      connection->start();
      accept_connection();
    });
  }

  /// Evicts instead of refusing, so that idle connections cannot lock an operator out.
  void enforce_connection_limit() {
    std::erase_if(connections, [](const auto& connection) { return connection.expired(); });
    if (connections.size() >= state.limits.max_connection_count) {
      // A new connection is anonymous too, so a share of the limit is reserved for those.
      const std::size_t anonymous_count = std::ranges::count_if(
          connections,
          [](const auto& connection) { return !connection.lock()->is_authenticated(); });
      const bool evicts_anonymous = 4 * anonymous_count > connections.size();
      const auto oldest = std::ranges::min_element(connections, {}, [&](const auto& pointer) {
        const std::shared_ptr<Connection> connection = pointer.lock();
        return std::pair(evicts_anonymous && connection->is_authenticated(),
                         connection->get_idle_since());
      });
      oldest->lock()->close();
      connections.erase(oldest);
    }
  }

  ServerState state;
  asio::io_context io_context{1};
  tcp::acceptor acceptor{io_context};
  asio::steady_timer retry_timer{io_context};
  std::vector<std::weak_ptr<Connection>> connections;
  std::uint16_t port = 0;
  std::thread thread;
};

HttpServer::HttpServer(const Endpoint& endpoint, const std::optional<TlsFiles>& tls,
                       HttpHandler handler, const HttpLimits& limits)
    : implementation_(std::make_unique<Implementation>()) {
  if (!tls && !endpoint.is_loopback()) {
    throw InputError("{} is not a loopback address, so it needs TLS", to_string(endpoint));
  }
  Implementation& server = *implementation_;
  server.state.handler = std::move(handler);
  server.state.limits = limits;
  if (tls) {
    server.state.tls = make_tls_context(*tls);
  }
  try {
    server.acceptor =
        tcp::acceptor(server.io_context, {asio::ip::make_address(endpoint.address), endpoint.port});
    server.port = server.acceptor.local_endpoint().port();
  } catch (const boost::system::system_error& error) {
    throw InputError("cannot listen on {}: {}", to_string(endpoint), error.code().message());
  }
  server.state.channel->io_context = &server.io_context;
  server.accept_connection();
  server.thread = std::thread([&server] { server.io_context.run(); });
}

HttpServer::~HttpServer() {
  {
    ResponseChannel& channel = *implementation_->state.channel;
    const std::lock_guard lock(channel.mutex);
    channel.io_context = nullptr;
  }
  implementation_->io_context.stop();
  implementation_->thread.join();
}

std::uint16_t HttpServer::get_port() const { return implementation_->port; }

}  // namespace zomara
