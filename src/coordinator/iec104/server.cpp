#include "coordinator/iec104/server.hpp"

#include <mutex>
#include <thread>
#include <utility>

#include <spdlog/spdlog.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

#include "common/http/tls_context.hpp"
#include "common/protocol/token.hpp"
#include "coordinator/iec104/station.hpp"

namespace zomara::iec104 {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration timer_period = 50ms;
constexpr Duration listen_retry_interval = 1s;
/// Four windows of the largest k. Only a master that sends without reading reaches it.
constexpr std::size_t max_buffered_size = 256 * 1024;

MonotonicTime read_clock() { return MonotonicTime::clock::now(); }

/// Trusts only the certificates of `master`, which need not be self-signed. The deployment's own
/// authority issues none to masters, because the store accepts all of its certificates.
asio::ssl::context make_master_context(const TlsFiles& files, const Iec104Master& master) {
  asio::ssl::context context = make_tls_context({{}, files.certificate, files.private_key});
  context.add_certificate_authority(asio::buffer(master.certificate_pem));
  context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  SSL_CTX* handle = context.native_handle();
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(handle), X509_V_FLAG_PARTIAL_CHAIN);
  // Without a session id context, OpenSSL fails the handshake of a client that tries to resume.
  const std::array<unsigned char, 1> session_context{};
  SSL_CTX_set_session_id_context(handle, session_context.data(), session_context.size());
  return context;
}

/// Its pending operations own it.
struct Connection {
  Connection(ConnectionId id, std::size_t master_index, tcp::socket socket)
      : id(id), master_index(master_index), socket(std::move(socket)) {}

  template <typename Operation>
  void visit_stream(Operation operation) {
    if (tls_stream) {
      operation(*tls_stream);
    } else {
      operation(socket);
    }
  }

  ConnectionId id;
  std::size_t master_index;
  tcp::socket socket;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_stream;
  std::optional<MonotonicTime> handshake_deadline;
  std::array<char, 4096> input{};
  std::string output_in_flight;
  std::string queued_output;
};

using ConnectionPointer = std::shared_ptr<Connection>;

}  // namespace

class Server::Implementation {
 public:
  Implementation(const Iec104Config& config, const PointList& points, const std::string& address,
                 const TlsFiles& tls, HttpHandler call_api)
      : config_(config),
        endpoint_(asio::ip::make_address(address), config.port),
        call_api_(std::move(call_api)),
        station_(config, points, "iec104-" + generate_token(8)) {
    for (std::size_t index = 0; config.uses_tls && index < config.masters.size(); ++index) {
      tls_contexts_.push_back(make_master_context(tls, config.masters[index]));
    }
    handle_timer();
    thread_ = std::thread([this] { event_loop_->run(); });
  }

  ~Implementation() {
    event_loop_->stop();
    thread_.join();
  }

  void post_snapshot(Snapshot snapshot) {
    asio::post(*event_loop_, [this, snapshot = std::move(snapshot)]() mutable {
      station_.apply_snapshot(read_clock(), std::move(snapshot));
      perform_output();
    });
  }

  struct Status {
    EventCursors cursors;
    std::map<std::string, std::uint64_t> counters;
  };

  Status get_status() const {
    const std::scoped_lock lock(status_mutex_);
    return status_;
  }

 private:
  void handle_timer() {
    const MonotonicTime now = read_clock();
    if (!is_accepting_ && now >= next_listen_time_) {
      start_listening(now);
    }
    for (auto next = connections_.begin(); next != connections_.end();) {
      if (const ConnectionPointer connection = next++->second;
          now >= connection->handshake_deadline.value_or(MonotonicTime::max())) {
        fail_handshake(*connection, "it did not finish within t0");
      }
    }
    station_.advance_time(now);
    perform_output();
    Status status{station_.get_cursors(), station_.get_diagnostics().get_counters()};
    {
      const std::scoped_lock lock(status_mutex_);
      std::swap(status_, status);
    }
    timer_.expires_after(timer_period);
    timer_.async_wait([this](error_code) { handle_timer(); });
  }

  /// A port that is taken must not stop the coordinator.
  void start_listening(MonotonicTime now) {
    next_listen_time_ = now + listen_retry_interval;
    try {
      if (!acceptor_.is_open()) {
        acceptor_ = tcp::acceptor(*event_loop_, endpoint_);
      }
      accept_connection();
    } catch (const boost::system::system_error& error) {
      station_.get_diagnostics().report_error(
          now, "listen_failures",
          fmt::format("cannot listen on {}:{}: {}", endpoint_.address().to_string(),
                      endpoint_.port(), error.code().message()));
    }
  }

  void accept_connection() {
    is_accepting_ = true;
    acceptor_.async_accept(peer_endpoint_, [this](error_code error, tcp::socket socket) {
      if (error) {  // Such as no free descriptor: an immediate retry would spin.
        is_accepting_ = false;
        return;
      }
      if (const auto master_index =
              station_.admit_peer(read_clock(), peer_endpoint_.address().to_string())) {
        socket.set_option(tcp::no_delay(true), error);
        const auto connection =
            std::make_shared<Connection>(++last_id_, *master_index, std::move(socket));
        connections_[connection->id] = connection;
        config_.uses_tls ? start_handshake(connection) : open_connection(connection);
      }
      perform_output();
      accept_connection();
    });
  }

  void start_handshake(const ConnectionPointer& connection) {
    std::vector<ConnectionPointer> handshakes;
    for (const auto& [id, other] : connections_) {
      if (other->handshake_deadline && other->master_index == connection->master_index) {
        handshakes.push_back(other);
      }
    }
    if (handshakes.size() >= Station::max_connection_count) {
      fail_handshake(*handshakes.front(), "too many later ones are in progress");
    }
    connection->handshake_deadline = read_clock() + config_.link.t0;
    connection->tls_stream.emplace(connection->socket, tls_contexts_[connection->master_index]);
    connection->tls_stream->async_handshake(
        asio::ssl::stream_base::server, [this, connection](error_code error) {
          if (connection->socket.is_open()) {
            connection->handshake_deadline.reset();
            error ? fail_handshake(*connection, error.message()) : open_connection(connection);
            perform_output();
          }
        });
  }

  void fail_handshake(const Connection& connection, std::string_view cause) {
    station_.get_diagnostics().report_error(
        read_clock(), "tls_failures",
        fmt::format("the TLS handshake of master {} failed: {}",
                    config_.masters[connection.master_index].name, cause));
    close_connection(connection.id);
  }

  void open_connection(const ConnectionPointer& connection) {
    station_.open_connection(read_clock(), connection->id, connection->master_index);
    read_input(connection);
  }

  void read_input(const ConnectionPointer& connection) {
    connection->visit_stream([&](auto& stream) {
      stream.async_read_some(asio::buffer(connection->input), [this, connection](error_code error,
                                                                                 std::size_t size) {
        if (error) {
          close_connection(connection->id);
        } else {
          station_.receive_bytes(read_clock(), connection->id, {connection->input.data(), size});
          read_input(connection);
        }
        perform_output();
      });
    });
  }

  void write_output(const ConnectionPointer& connection) {
    if (!connection->output_in_flight.empty() || connection->queued_output.empty()) {
      return;
    }
    connection->output_in_flight.swap(connection->queued_output);
    connection->visit_stream([&](auto& stream) {
      asio::async_write(stream, asio::buffer(connection->output_in_flight),
                        [this, connection](error_code error, std::size_t /*size*/) {
                          connection->output_in_flight.clear();
                          error ? close_connection(connection->id) : write_output(connection);
                        });
    });
  }

  void close_connection(ConnectionId id) {
    station_.close_connection(id);
    if (const auto entry = connections_.extract(id)) {
      error_code ignored;
      entry.mapped()->socket.close(ignored);
    }
  }

  void perform_output() {
    StationOutput output = station_.take_output();
    for (const auto& [id, bytes] : output.writes) {
      const auto entry = connections_.find(id);
      if (entry == connections_.end()) {
        continue;
      }
      const ConnectionPointer connection = entry->second;
      connection->queued_output += bytes;
      write_output(connection);
      if (connection->queued_output.size() > max_buffered_size) {
        station_.get_diagnostics().report_error(
            read_clock(), "connections_dropped",
            fmt::format("closed a connection of master {}: over {} bytes are unread",
                        config_.masters[connection->master_index].name, max_buffered_size));
        close_connection(id);
      }
    }
    for (const ConnectionId id : output.closed_connections) {
      close_connection(id);
    }
    for (ApiCall& call : output.calls) {
      call_api_(std::move(call.request), make_responder(call.master_index, call.id));
    }
    for (const std::string& line : output.log_lines) {
      spdlog::warn("{}", line);
    }
  }

  /// The responder can outlive the server. A stopped event loop runs no handler.
  HttpResponder make_responder(std::size_t master_index, std::uint64_t call_id) {
    return [=, this, weak_loop = std::weak_ptr(event_loop_)](HttpResponse response) {
      if (const std::shared_ptr<asio::io_context> event_loop = weak_loop.lock()) {
        asio::post(*event_loop, [=, this, response = std::move(response)] {
          station_.handle_response(read_clock(), master_index, call_id, response);
          perform_output();
        });
      }
    };
  }

  const Iec104Config& config_;
  tcp::endpoint endpoint_;
  HttpHandler call_api_;
  Station station_;
  std::vector<asio::ssl::context> tls_contexts_;  ///< By master.
  std::shared_ptr<asio::io_context> event_loop_ = std::make_shared<asio::io_context>(1);
  asio::steady_timer timer_{*event_loop_};
  tcp::acceptor acceptor_{*event_loop_};
  tcp::endpoint peer_endpoint_;
  bool is_accepting_ = false;
  MonotonicTime next_listen_time_;
  std::map<ConnectionId, ConnectionPointer> connections_;
  ConnectionId last_id_ = 0;
  mutable std::mutex status_mutex_;
  Status status_;
  std::thread thread_;
};

Server::Server(const Iec104Config& config, const PointList& points, const std::string& address,
               const TlsFiles& tls, HttpHandler call_api)
    : implementation_(
          std::make_unique<Implementation>(config, points, address, tls, std::move(call_api))) {}

Server::~Server() = default;

void Server::post_snapshot(Snapshot snapshot) {
  implementation_->post_snapshot(std::move(snapshot));
}

EventCursors Server::get_cursors() const { return implementation_->get_status().cursors; }

std::map<std::string, std::uint64_t> Server::get_counters() const {
  return implementation_->get_status().counters;
}

}  // namespace zomara::iec104
