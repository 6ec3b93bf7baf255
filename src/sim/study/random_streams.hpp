#pragma once

#include <unordered_map>

#include "common/core/ids.hpp"
#include "common/core/random.hpp"

namespace zomara {

/// What a stream draws. Its value selects the sequence, so reordering changes what a seed draws.
enum class StreamKind : std::uint8_t {
  process,
  breaker_command,
  disk,
  http,
  job,
  report_queue,
  sample_latency,
  store,
  message_latency,
  link_impairment,
};

struct StreamKey {
  StreamKind kind = StreamKind::process;
  NodeId node;
  NodeId peer;
  int message_type = 0;  ///< The field number of a message's body, or 0 for a report.
};

/// A study's independent random sequences. A node that draws more often, or sends a new type of
/// message, changes no draw of another node, link or type.
class RandomStreams {
 public:
  explicit RandomStreams(std::uint64_t seed) : seed_(seed) {}

  /// The reference stays valid.
  Random& get_stream(const StreamKey& key) {
    const auto pack_node = [](NodeId node) {
      return std::uint64_t{node.index} << role_bit_count | to_index(node.role);
    };
    // `kind` starts at 1, above the small numbers that the plant and the sweeps use as streams.
    const std::uint64_t id = (std::uint64_t{to_index(key.kind)} + 1) << 58 |
                             static_cast<std::uint64_t>(key.message_type) << 2 * node_bit_count |
                             pack_node(key.node) << node_bit_count | pack_node(key.peer);
    return streams_.try_emplace(id, seed_, id).first->second;
  }

 private:
  static constexpr int role_bit_count = 4;
  static constexpr int node_bit_count = 25;

  std::uint64_t seed_;
  std::unordered_map<std::uint64_t, Random> streams_;
};

}  // namespace zomara
