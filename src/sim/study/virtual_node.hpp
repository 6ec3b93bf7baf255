#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/protocol/keys.hpp"
#include "sim/study/environment.hpp"
#include "sim/study/node_condition.hpp"

namespace zomara {

/// A process in virtual time. A subclass drives one role's node logic.
class VirtualNode {
 public:
  VirtualNode(Environment& environment, NodeId id);
  VirtualNode(const VirtualNode&) = delete;
  virtual ~VirtualNode() = default;

  NodeId get_id() const { return id_; }
  const NodeCondition& get_condition() const { return condition_; }

  void apply_action(const ControlNode& action);
  virtual void snapshot_disk() {}

  void receive_message(NodeId sender, const std::shared_ptr<const wire::Message>& message);

 protected:
  virtual void restore_disk(RestartDisk /*disk*/) {}
  /// Nodes with the same host share its monotonic clock, until a restart stands for a reboot.
  virtual std::optional<std::uint32_t> find_shared_host() const { return std::nullopt; }
  virtual void start_process() = 0;
  virtual void handle_message(NodeId sender, const wire::Message& message) = 0;

  bool is_started() const { return is_started_; }
  bool is_running() const { return is_started_ && !condition_.is_paused; }

  Random& get_random(StreamKind kind) { return environment_.streams.get_stream({kind, id_}); }

  Now get_now() const {
    const GridTime time = environment_.scheduler.get_time();
    return {MonotonicTime(time - monotonic_epoch_), time};
  }

  void send_messages(Outbox& outbox);

  /// Runs `task` in this process: at once, after a pause, or never if the process has been killed
  /// since `get_generation()` returned `generation`.
  void run_task(std::uint64_t generation, const Scheduler::Task& task);
  std::uint64_t get_generation() const { return generation_; }

  /// Calls `run_task` after `delay`.
  void run_after(Duration delay, Scheduler::Task task);

  /// Runs `task` every `period` until the process is killed.
  void start_timer(Duration period, Scheduler::Task task);

  Environment& environment_;

 private:
  void run_timer(Duration period);

  NodeId id_;
  NodeCondition condition_;
  bool is_started_ = false;
  GridTime monotonic_epoch_;
  std::uint64_t generation_ = 0;
  Scheduler::Task timer_task_;
  std::vector<Scheduler::Task> paused_tasks_;
};

/// A study has no attacker, so a checksum of the signature's size stands in for Ed25519.
std::string make_study_signature(SignatureKind kind, std::string_view payload,
                                 std::uint32_t coordinator_index);

}  // namespace zomara
