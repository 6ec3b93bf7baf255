#include "concentrator/phasor/server.hpp"

#include <atomic>
#include <set>
#include <thread>
#include <utility>

#include <spdlog/spdlog.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

namespace zomara {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

/// A frame waits this long for delayed reports.
constexpr Duration alignment_delay = 120ms;

constexpr Duration listen_retry_interval = 1s;

constexpr std::size_t max_queued_batch_count = 64;

struct Client {
  tcp::socket socket;
  std::array<char, command_frame_size> command{};
  std::set<std::uint16_t> started_streams;
  std::string in_flight;
  std::string backlog;
};

using ClientPointer = std::shared_ptr<Client>;

}  // namespace

class PhasorServer::Implementation {
 public:
  Implementation(PhasorStreams& streams, const Endpoint& endpoint)
      : streams_(streams),
        acceptor_(context_, {asio::ip::make_address_v4(endpoint.address), endpoint.port}),
        port_(acceptor_.local_endpoint().port()) {
    accept_client();
    thread_ = std::jthread([this] { context_.run(); });
  }

  ~Implementation() { context_.stop(); }

  void publish_reports(GridTime now, const std::vector<Report>& reports) {
    now_ = now;
    if (client_count_ == 0) {
      return;
    }
    if (queued_batch_count_ >= max_queued_batch_count) {
      ++drop_count_;
      return;
    }
    ++queued_batch_count_;
    asio::post(context_, [this, now, reports] {
      for (const Report& report : reports) {
        streams_.add_report(report);
      }
      send_data_frames(now - alignment_delay);
      --queued_batch_count_;
    });
  }

  std::uint16_t get_port() const { return port_; }
  std::uint64_t get_drop_count() const { return drop_count_; }

 private:
  void accept_client() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error || clients_.size() >= max_client_count) {
        ++drop_count_;
      } else {
        socket.set_option(tcp::no_delay(true), error);
        const auto client = std::make_shared<Client>(Client{std::move(socket)});
        clients_.insert(client);
        client_count_ = clients_.size();
        read_command(client);
      }
      accept_client();
    });
  }

  /// A read is always pending, so closing a socket removes its client here.
  void read_command(const ClientPointer& client) {
    asio::async_read(client->socket, asio::buffer(client->command),
                     [this, client](error_code error, std::size_t) {
                       if (error) {
                         clients_.erase(client);
                         client_count_ = clients_.size();
                         client->socket.close(error);
                         return;
                       }
                       handle_command(client);
                       read_command(client);
                     });
  }

  void handle_command(const ClientPointer& client) {
    const auto command = decode_command_frame({client->command.data(), client->command.size()});
    if (!command || command->stream_id == 0 || command->stream_id > streams_.get_stream_count()) {
      drop_client(*client);
    } else if (command->request == PhasorRequest::start_data) {
      client->started_streams.insert(command->stream_id);
    } else if (command->request == PhasorRequest::stop_data) {
      client->started_streams.erase(command->stream_id);
    } else {
      send_bytes(client, streams_.make_response(*command, now_));
    }
  }

  void send_data_frames(GridTime latest_time) {
    const GridTime time =
        latest_time - latest_time.time_since_epoch() % PhasorStreams::frame_period;
    if (std::exchange(frame_time_, time) == time) {
      return;
    }
    for (const ClientPointer& client : clients_) {
      for (const std::uint16_t stream_id : client->started_streams) {
        send_bytes(client, streams_.make_data_frame(stream_id, time));
      }
    }
  }

  void send_bytes(const ClientPointer& client, std::string_view bytes) {
    if (client->backlog.size() + bytes.size() > max_backlog_size) {
      drop_client(*client);
      return;
    }
    client->backlog += bytes;
    if (!client->in_flight.empty() || client->backlog.empty()) {
      return;
    }
    client->in_flight.swap(client->backlog);
    asio::async_write(client->socket, asio::buffer(client->in_flight),
                      [this, client](error_code error, std::size_t) {
                        client->in_flight.clear();
                        if (!error) {
                          send_bytes(client, {});
                        }
                      });
  }

  void drop_client(Client& client) {
    drop_count_ += client.socket.is_open() ? 1 : 0;
    error_code ignored;
    client.socket.close(ignored);
  }

  // Shared with the caller's thread.
  std::atomic<GridTime> now_{GridTime{}};
  std::atomic<std::size_t> client_count_ = 0;
  std::atomic<std::size_t> queued_batch_count_ = 0;
  std::atomic<std::uint64_t> drop_count_ = 0;

  PhasorStreams& streams_;
  asio::io_context context_;
  tcp::acceptor acceptor_;
  std::uint16_t port_;
  std::set<ClientPointer> clients_;
  GridTime frame_time_;
  std::jthread thread_;  ///< Last, so that it is joined before the other members are destroyed.
};

PhasorServer::PhasorServer(PhasorStreams streams, Endpoint endpoint)
    : streams_(std::move(streams)), endpoint_(std::move(endpoint)) {
  if (!endpoint_.is_loopback()) {
    endpoint_.address = "127.0.0.1";
  }
  if (const std::optional<std::string> cause = try_listen()) {
    spdlog::error("cannot serve IEEE C37.118.2 on {}, retrying: {}", to_string(endpoint_), *cause);
  }
}

PhasorServer::~PhasorServer() = default;

std::optional<std::string> PhasorServer::try_listen() {
  try {
    implementation_ = std::make_unique<Implementation>(streams_, endpoint_);
    return std::nullopt;
  } catch (const boost::system::system_error& error) {
    return error.what();
  }
}

void PhasorServer::publish_reports(GridTime now, const std::vector<Report>& reports) {
  if (!implementation_ && std::chrono::abs(now - attempt_time_) >= listen_retry_interval) {
    attempt_time_ = now;
    if (!try_listen()) {
      spdlog::info("serving IEEE C37.118.2 on {}", to_string(endpoint_));
    }
  }
  if (implementation_) {
    implementation_->publish_reports(now, reports);
  }
}

std::uint16_t PhasorServer::get_port() const {
  return implementation_ ? implementation_->get_port() : 0;
}

std::uint64_t PhasorServer::get_drop_count() const {
  return implementation_ ? implementation_->get_drop_count() : 0;
}

}  // namespace zomara
