#include "common/transport/link_conditions.hpp"

#include <algorithm>
#include <array>
#include <atomic>

#include "common/core/grid.hpp"
#include "common/protocol/node_map.hpp"
#include "common/transport/shared_file.hpp"

namespace zomara {

struct LinkConditionsLayout {
  static constexpr std::uint64_t current_version = 1;

  std::atomic<std::uint64_t> version;
  std::atomic<double> storm_factor;
  std::atomic<double> loss_probability;
  std::atomic<double> duplicate_probability;
  std::atomic<std::int64_t> delay_ns;
  std::atomic<std::int64_t> jitter_ns;
  /// By node index, then role. A deployment with `Role::devices` has no fault injection.
  std::array<std::array<std::atomic<std::uint8_t>, to_index(Role::devices)>, max_feeder_count>
      isolation_flags;
  // Earlier releases map the file up to here.
  std::atomic<double> link_kbit_s;
  std::atomic<double> link_queue_ms;
  std::atomic<double> link_loss_percent;
  std::atomic<double> link_burst_ms;
};

namespace {

constexpr const char* file_name = "link-conditions";
constexpr std::uint8_t inbound_flag = 1;
constexpr std::uint8_t outbound_flag = 2;
constexpr std::uint8_t stopped_flag = 4;

template <typename Layout>
auto& get_flags(Layout& layout, NodeId node) {
  return layout.isolation_flags.at(node.index).at(to_index(node.role));
}

}  // namespace

LinkConditions::LinkConditions(const NodeConfig& config) : link_relays_(config.link_relays) {
  if (config.has_fault_injection) {
    layout_ = map_shared_file<LinkConditionsLayout>(config.runtime_directory / file_name);
  }
}

Isolation LinkConditions::get_isolation(NodeId node) const {
  if (!layout_) {
    return {};
  }
  if (node.role == Role::meter) {
    const auto is_blocked = [&](std::uint8_t direction_flag) {
      return !link_relays_.empty() && std::ranges::all_of(link_relays_, [&](NodeId relay) {
        return (get_flags(*layout_, relay) & (direction_flag | stopped_flag)) != 0;
      });
    };
    return {is_blocked(inbound_flag), is_blocked(outbound_flag)};
  }
  const std::uint8_t flags = get_flags(*layout_, node);
  return {(flags & inbound_flag) != 0, (flags & outbound_flag) != 0};
}

Impairment LinkConditions::get_impairment() const {
  if (!layout_) {
    return {};
  }
  return {layout_->loss_probability,
          layout_->duplicate_probability,
          Duration(layout_->delay_ns.load()),
          Duration(layout_->jitter_ns.load()),
          {layout_->link_kbit_s, layout_->link_queue_ms, layout_->link_loss_percent,
           layout_->link_burst_ms}};
}

double LinkConditions::get_storm_factor() const {
  return layout_ ? std::max(1.0, layout_->storm_factor.load()) : 1.0;
}

LinkConditionsWriter::LinkConditionsWriter(const std::filesystem::path& runtime_directory)
    : layout_(map_shared_file<LinkConditionsLayout>(runtime_directory / file_name)) {
  clear_faults();
}

void LinkConditionsWriter::set_isolation(NodeId node, Isolation isolation) {
  std::atomic<std::uint8_t>& flags = get_flags(*layout_, node);
  flags = (flags & stopped_flag) | (isolation.is_inbound_blocked ? inbound_flag : 0) |
          (isolation.is_outbound_blocked ? outbound_flag : 0);
}

void LinkConditionsWriter::set_stopped(FeederId relay, bool is_stopped) {
  std::atomic<std::uint8_t>& flags = get_flags(*layout_, to_node(relay));
  flags = (flags & ~stopped_flag) | (is_stopped ? stopped_flag : 0);
}

void LinkConditionsWriter::set_impairment(const Impairment& impairment) {
  layout_->loss_probability = impairment.loss_probability;
  layout_->duplicate_probability = impairment.duplicate_probability;
  layout_->delay_ns = impairment.delay.count();
  layout_->jitter_ns = impairment.jitter.count();
  layout_->link_kbit_s = impairment.link.kbit_s;
  layout_->link_queue_ms = impairment.link.queue_ms;
  layout_->link_loss_percent = impairment.link.loss_percent;
  layout_->link_burst_ms = impairment.link.burst_ms;
}

void LinkConditionsWriter::set_storm_factor(double factor) { layout_->storm_factor = factor; }

void LinkConditionsWriter::clear_faults() {
  set_impairment({});
  set_storm_factor(1);
  for (auto& flags_by_role : layout_->isolation_flags) {
    std::fill(flags_by_role.begin(), flags_by_role.end(), 0);
  }
}

}  // namespace zomara
