#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/core/endpoint.hpp"
#include "concentrator/phasor/streams.hpp"

namespace zomara {

/// Serves `PhasorStreams` over TCP on its own thread; see docs/api.md. The protocol has
/// no authentication, so the server listens on loopback only.
class PhasorServer {
 public:
  static constexpr std::size_t max_client_count = 64;
  static constexpr std::size_t max_backlog_size = 1 << 20;  ///< Unsent bytes for one client.

  /// An address off loopback is replaced by 127.0.0.1, and port 0 by a free one.
  /// If it cannot listen, it logs an error, so that protection still runs, and `publish_reports`
  /// tries again once a second.
  PhasorServer(PhasorStreams streams, Endpoint endpoint);
  ~PhasorServer();

  /// Call it with every batch, empty or not: `now` paces the frames. It never waits for a client.
  void publish_reports(GridTime now, const std::vector<Report>& reports);

  /// 0 while it is not listening.
  std::uint16_t get_port() const;

  /// Batches dropped, and clients disconnected for an invalid command or for passing a limit.
  std::uint64_t get_drop_count() const;

 private:
  class Implementation;
  /// Returns the cause of a failure.
  std::optional<std::string> try_listen();

  PhasorStreams streams_;
  Endpoint endpoint_;
  GridTime attempt_time_;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
