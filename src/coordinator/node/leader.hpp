#pragma once

#include "coordinator/node/command_order.hpp"
#include "coordinator/node/command_queue.hpp"
#include "coordinator/node/log_writer.hpp"
#include "coordinator/node/observations.hpp"
#include "coordinator/node/table_writer.hpp"

namespace zomara {

/// The work of one term. It holds nothing that a successor needs, and ends with the term.
///
/// One write is in flight at a time, and each is built from the committed state alone. It combines
/// whatever is due: a command or a switching step, log records, a table and slow records.
class Leader {
 public:
  Leader(Observations& node, GridTime now)
      : node_(node),
        tables_(node),
        log_(node, BreakerOperation::open),
        closings_(node, BreakerOperation::close),
        failover_(find_failover(node.get_state(), now)) {}

  void add_command(Now now, OperatorCommand command, CoordinatorOutput& output);

  /// Submits the next write, if the last has ended and one is due, and sends what is due.
  void advance_time(Now now, CoordinatorOutput& output);
  void handle_commit(Now now, CoordinatorOutput& output);
  void end_term(CoordinatorOutput& output);

 private:
  WriteBatch prepare_write(Now now);
  WriteBatch prepare_command(GridTime now, const OperatorCommand& command);
  WriteBatch prepare_automatic_changes(GridTime now);
  void send_switch_orders(Now now, Outbox& outbox);

  Observations& node_;
  TableWriter tables_;
  LogWriter log_;
  LogWriter closings_;
  CommandQueue commands_;
  Failover failover_;
  GridTime switching_step_time_;
  GridTime switch_order_time_;
  GridTime counter_check_time_;
  bool was_last_write_automatic_ = false;
};

}  // namespace zomara
