#include "store/supervisor/member_network.hpp"

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <thread>
#include <utility>

#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

#include "common/core/error.hpp"
#include "common/transport/link_conditions.hpp"
#include "store/etcd/endpoints.hpp"

namespace zomara {
namespace {

namespace asio = boost::asio;
using Stream = asio::generic::stream_protocol;
using ErrorCode = boost::system::error_code;

constexpr std::size_t max_connections_per_route = 100;
constexpr Duration connect_timeout = 1s;
/// Raft streams and clients send at least every 2 s, so a silent connection has lost its far end.
constexpr Duration idle_timeout = 10s;
constexpr Duration retry_period = 20ms;

/// Connections to one listening socket go to `target`.
struct Route {
  Route(const Stream::endpoint& target, bool is_outbound, std::function<Isolation()> get_isolation)
      : target(target), is_outbound(is_outbound), get_isolation(std::move(get_isolation)) {}

  Stream::endpoint target;
  bool is_outbound;  ///< Whether the target is the remote end.
  std::function<Isolation()> get_isolation;
  std::atomic<bool> is_open = true;
  std::size_t connection_count = 0;
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(asio::io_context& context, Stream::socket accepted, Route& route)
      : route_(route),
        source_{std::move(accepted), asio::steady_timer(context), route.is_outbound},
        target_{Stream::socket(context), asio::steady_timer(context), !route.is_outbound},
        idle_timer_(context) {
    ++route_.connection_count;
  }

  ~Connection() { --route_.connection_count; }

  void connect_target() {
    watch_activity(connect_timeout);
    target_.socket.async_connect(route_.target, [this, self = shared_from_this()](ErrorCode error) {
      if (error) {
        return close_sockets();
      }
      is_active_ = true;
      for (End* end : {&source_, &target_}) {
        if (!end->is_local) {
          end->socket.set_option(asio::ip::tcp::no_delay(true), error);
        }
        read_bytes(*end);
      }
    });
  }

 private:
  struct End {
    Stream::socket socket;
    asio::steady_timer retry_timer;
    bool is_local;
    std::array<char, 32768> buffer{};
  };

  void read_bytes(End& from) {
    from.socket.async_read_some(asio::buffer(from.buffer), [this, &from, self = shared_from_this()](
                                                               ErrorCode error, std::size_t size) {
      forward_bytes(from, error ? 0 : size);
    });
  }

  /// A `size` of 0 is the end of the stream.
  void forward_bytes(End& from, std::size_t size) {
    const Isolation isolation = route_.get_isolation();
    if (from.socket.is_open() &&
        (from.is_local ? isolation.is_outbound_blocked : isolation.is_inbound_blocked)) {
      // As with TCP across a partition, the bytes arrive once it heals, unless a timeout is first.
      from.retry_timer.expires_after(retry_period);
      return from.retry_timer.async_wait(
          [this, &from, size, self = shared_from_this()](ErrorCode) { forward_bytes(from, size); });
    }
    if (size == 0 || !route_.is_open) {
      return close_sockets();
    }
    is_active_ = true;
    asio::async_write((&from == &source_ ? target_ : source_).socket,
                      asio::buffer(from.buffer, size),
                      [this, &from, self = shared_from_this()](ErrorCode error, std::size_t) {
                        error ? close_sockets() : read_bytes(from);
                      });
  }

  void watch_activity(Duration timeout) {
    idle_timer_.expires_after(timeout);
    idle_timer_.async_wait([this, self = shared_from_this()](ErrorCode error) {
      if (!error && std::exchange(is_active_, false)) {
        watch_activity(idle_timeout);
      } else {
        close_sockets();
      }
    });
  }

  void close_sockets() {
    ErrorCode ignored;
    source_.socket.close(ignored);
    target_.socket.close(ignored);
    idle_timer_.cancel();
  }

  Route& route_;
  End source_;
  End target_;
  asio::steady_timer idle_timer_;
  bool is_active_ = false;
};

class Listener {
 public:
  Listener(asio::io_context& context, const Stream::endpoint& endpoint, Route& route)
      : context_(context), acceptor_(context, endpoint), retry_timer_(context), route_(route) {
    accept_connection();
  }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](ErrorCode error, Stream::socket socket) {
      if (error) {
        retry_timer_.expires_after(retry_period);
        return retry_timer_.async_wait([this](ErrorCode) { accept_connection(); });
      }
      if (route_.is_open && route_.connection_count < max_connections_per_route) {
        std::make_shared<Connection>(context_, std::move(socket), route_)->connect_target();
      }
      accept_connection();
    });
  }

  asio::io_context& context_;
  asio::basic_socket_acceptor<Stream> acceptor_;
  asio::steady_timer retry_timer_;
  Route& route_;
};

Stream::endpoint to_tcp_endpoint(const Endpoint& endpoint) {
  return asio::ip::tcp::endpoint(asio::ip::make_address(endpoint.address), endpoint.port);
}

Stream::endpoint to_unix_endpoint(const std::string& path) {
  return asio::local::stream_protocol::endpoint(path);
}

}  // namespace

struct MemberNetwork::Implementation {
  explicit Implementation(const NodeConfig& config) : self(config.self), link_conditions(config) {}

  Route& add_route(const Stream::endpoint& source, const Stream::endpoint& target,
                   bool is_outbound) {
    Route& route = routes.emplace_back(target, is_outbound,
                                       [this] { return link_conditions.get_isolation(self.id); });
    listeners.emplace_back(context, source, route);
    return route;
  }

  Route& add_inbound_route(StorePort port, const Stream::endpoint& target) {
    const Endpoint endpoint = self.get_endpoint(to_index(port));
    try {
      return add_route(to_tcp_endpoint(endpoint), target, false);
    } catch (const boost::system::system_error& error) {
      throw InputError("cannot listen on {}: {}", to_string(endpoint), error.code().message());
    }
  }

  Peer self;
  LinkConditions link_conditions;
  std::deque<Route> routes;  ///< Outlives the connections, which `context` owns.
  asio::io_context context{1};
  std::deque<Listener> listeners;
  Route* client_route = nullptr;
  std::map<std::uint32_t, Route*> peer_routes;
  std::thread thread;
};

MemberNetwork::MemberNetwork(const NodeConfig& config)
    : implementation_(std::make_unique<Implementation>(config)) {
  Implementation& network = *implementation_;
  network.client_route =
      &network.add_inbound_route(StorePort::client, to_unix_endpoint(etcd_client_socket));
  network.add_inbound_route(StorePort::membership, to_unix_endpoint(etcd_client_socket));
  network.add_inbound_route(StorePort::peer, to_tcp_endpoint(get_local_peer_endpoint(config.self)));
  network.add_inbound_route(StorePort::supervisor, to_unix_endpoint(supervisor_socket));
  const std::vector<Endpoint> peers = get_store_endpoints(config, StorePort::peer);
  for (std::uint32_t index = 0; index < peers.size(); ++index) {
    if (index != config.self.id.index) {
      std::filesystem::remove(get_member_socket(index));
      network.peer_routes[index] = &network.add_route(to_unix_endpoint(get_member_socket(index)),
                                                      to_tcp_endpoint(peers[index]), true);
    }
  }
  set_client_port_open(false);
  network.thread = std::thread([&network] { network.context.run(); });
}

MemberNetwork::~MemberNetwork() {
  implementation_->context.stop();
  implementation_->thread.join();
}

void MemberNetwork::set_client_port_open(bool is_open) {
  implementation_->client_route->is_open = is_open;
}

void MemberNetwork::restrict_peers(std::optional<std::uint32_t> member_index) {
  for (const auto& [index, route] : implementation_->peer_routes) {
    route->is_open = member_index.value_or(index) == index;
  }
}

}  // namespace zomara
