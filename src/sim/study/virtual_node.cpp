#include "sim/study/virtual_node.hpp"

#include <cstring>
#include <utility>

namespace zomara {
namespace {

// The datagrams that a paused process's socket buffer holds.
constexpr std::size_t relay_socket_capacity = 256;
constexpr std::size_t server_socket_capacity = 4096;

constexpr LatencyRange host_uptime{1min, 1000h};
constexpr std::uint64_t host_clock_stream = 0x4057;

}  // namespace

VirtualNode::VirtualNode(Environment& environment, NodeId id) : environment_(environment), id_(id) {
  environment.network.attach_node(*this);
}

void VirtualNode::apply_action(const ControlNode& action) {
  condition_.apply_action(action);
  if (action.operation == NodeOperation::kill) {
    ++generation_;
    is_started_ = false;
    paused_tasks_.clear();
  } else if (action.operation == NodeOperation::start) {
    restore_disk(action.disk);
    Random& random =
        generation_ == 0 ? environment_.launch_random : get_random(StreamKind::process);
    run_after(process_start_latency.draw_latency(random), [this] {
      is_started_ = true;
      monotonic_epoch_ = environment_.scheduler.get_time() -
                         host_uptime.draw_latency(get_random(StreamKind::process));
      if (const auto host = find_shared_host(); host && generation_ == 0) {
        Random host_random(environment_.scenario.seed + *host, host_clock_stream);
        monotonic_epoch_ = Environment::start_time - host_uptime.draw_latency(host_random);
      }
      start_process();
    });
  } else if (action.operation == NodeOperation::resume) {
    for (const Scheduler::Task& task : std::exchange(paused_tasks_, {})) {
      task();
    }
  }
}

void VirtualNode::receive_message(NodeId sender,
                                  const std::shared_ptr<const wire::Message>& message) {
  if (!is_started_ || condition_.is_inbound_lost) {
    return;
  }
  if (!condition_.is_paused) {
    handle_message(sender, *message);
  } else if (paused_tasks_.size() <
             (id_.role == Role::relay ? relay_socket_capacity : server_socket_capacity)) {
    paused_tasks_.emplace_back([this, sender, message] { handle_message(sender, *message); });
  }
}

void VirtualNode::send_messages(Outbox& outbox) {
  if (condition_.is_outbound_lost) {
    outbox.clear();
  }
  if (!outbox.empty()) {
    environment_.network.send_messages(id_, outbox);
  }
}

void VirtualNode::run_task(std::uint64_t generation, const Scheduler::Task& task) {
  if (generation != generation_) {
    return;
  }
  if (condition_.is_paused) {
    paused_tasks_.push_back(task);
  } else {
    task();
  }
}

void VirtualNode::run_after(Duration delay, Scheduler::Task task) {
  environment_.scheduler.schedule_after(
      delay,
      [this, generation = generation_, task = std::move(task)] { run_task(generation, task); });
}

void VirtualNode::start_timer(Duration period, Scheduler::Task task) {
  timer_task_ = std::move(task);
  run_timer(period);
}

void VirtualNode::run_timer(Duration period) {
  timer_task_();
  run_after(period, [this, period] { run_timer(period); });
}

std::string make_study_signature(SignatureKind kind, std::string_view payload,
                                 std::uint32_t coordinator_index) {
  const std::array<std::uint64_t, 8> words = {std::hash<std::string_view>()(payload),
                                              static_cast<std::uint64_t>(kind), coordinator_index};
  std::string signature(sizeof(words), '\0');
  std::memcpy(signature.data(), words.data(), sizeof(words));
  return signature;
}

}  // namespace zomara
