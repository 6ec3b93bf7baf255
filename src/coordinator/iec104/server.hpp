#pragma once

#include <memory>

#include "common/config/iec104_config.hpp"
#include "common/core/endpoint.hpp"
#include "common/http/server.hpp"
#include "coordinator/iec104/points.hpp"
#include "coordinator/iec104/snapshot.hpp"

namespace zomara::iec104 {

/// Serves a `Station` over TCP or TLS, on its own thread, until it is destroyed. No method waits
/// for a master.
class Server {
 public:
  /// `config` and `points` must outlive the server. `call_api` runs on the server's thread. If the
  /// port cannot be bound, the server logs that and tries again each second.
  Server(const Iec104Config& config, const PointList& points, const std::string& address,
         const TlsFiles& tls, HttpHandler call_api);
  ~Server();

  void post_snapshot(Snapshot snapshot);

  EventCursors get_cursors() const;
  std::map<std::string, std::uint64_t> get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara::iec104
