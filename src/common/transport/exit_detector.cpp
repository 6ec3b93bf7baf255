#include "common/transport/exit_detector.hpp"

#include <array>
#include <deque>
#include <thread>
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/transport/link_conditions.hpp"

namespace zomara {
namespace {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;

/// An exiting process can close its connections just before its listening socket.
constexpr Duration reconnect_delay = 2ms;
constexpr Duration retry_delay = 250ms;
/// A host that loses power closes nothing, so each connection or attempt ends after this time.
constexpr Duration connection_lifetime = 5s;

class PeerConnection {
 public:
  PeerConnection(asio::io_context& context, const Endpoint& endpoint,
                 std::function<void()> handle_exit)
      : endpoint_(asio::ip::make_address(endpoint.address), endpoint.port),
        socket_(context),
        timer_(context),
        handle_exit_(std::move(handle_exit)) {
    connect_peer();
  }

 private:
  void connect_peer() {
    ErrorCode ignored;
    socket_.close(ignored);
    schedule_connection(connection_lifetime);
    socket_.async_connect(endpoint_, [this](ErrorCode error) {
      if (error != asio::error::operation_aborted) {
        handle_connection(error);
      }
    });
  }

  void handle_connection(ErrorCode error) {
    if (error == asio::error::connection_reset) {
      return schedule_connection(reconnect_delay);
    }
    if (std::exchange(was_listening_, !error) && error == asio::error::connection_refused) {
      handle_exit_();
    }
    error ? schedule_connection(retry_delay) : wait_for_close();
  }

  void wait_for_close() {
    socket_.async_read_some(asio::buffer(buffer_), [this](ErrorCode error, std::size_t) {
      if (!error) {
        wait_for_close();
      } else if (error != asio::error::operation_aborted) {
        schedule_connection(reconnect_delay);
      }
    });
  }

  void schedule_connection(Duration delay) {
    timer_.expires_after(delay);
    timer_.async_wait([this](ErrorCode error) {
      if (!error) {
        connect_peer();
      }
    });
  }

  asio::ip::tcp::endpoint endpoint_;
  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  std::function<void()> handle_exit_;
  std::array<char, 64> buffer_{};
  bool was_listening_ = false;
};

}  // namespace

struct ExitDetector::Implementation {
  asio::io_context context{1};
  std::deque<PeerConnection> connections;
  std::thread thread;
};

ExitDetector::ExitDetector(const NodeConfig& config, std::uint16_t port_offset,
                           std::function<void(std::uint32_t)> handle_exit)
    : implementation_(std::make_unique<Implementation>()) {
  const auto report_exit = [conditions = LinkConditions(config), self = config.self.id,
                            handle_exit = std::move(handle_exit)](NodeId peer) {
    if (!conditions.get_isolation(self).is_any_blocked() &&
        !conditions.get_isolation(peer).is_any_blocked()) {
      handle_exit(peer.index);
    }
  };
  for (const Peer& peer : config.peers) {
    if (peer.id.role == config.self.id.role && peer.id != config.self.id) {
      implementation_->connections.emplace_back(implementation_->context,
                                                peer.get_endpoint(port_offset),
                                                std::bind_front(report_exit, peer.id));
    }
  }
  implementation_->thread = std::thread([this] { implementation_->context.run(); });
}

ExitDetector::~ExitDetector() {
  implementation_->context.stop();
  implementation_->thread.join();
}

}  // namespace zomara
