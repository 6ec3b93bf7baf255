#pragma once

#include <functional>
#include <memory>

#include "common/config/node_config.hpp"

namespace zomara {

/// Detects that the process of another node of this node's role has exited, on its own thread.
///
/// It holds an idle TCP connection to a port that each peer keeps open for its whole life. When the
/// process exits, its host closes the connection and refuses the next. A slow, paused or
/// unreachable peer produces neither, so load cannot cause a false detection, and those faults
/// still need a timeout.
class ExitDetector {
 public:
  /// `handle_exit` runs on the detector's thread, once for each exit, with the peer's index.
  ExitDetector(const NodeConfig& config, std::uint16_t port_offset,
               std::function<void(std::uint32_t)> handle_exit);
  ~ExitDetector();

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
