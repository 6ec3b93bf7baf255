#include "concentrator/reports/monitor_runner.hpp"

#include "common/core/prefetch.hpp"
#include "common/protocol/arena_message.hpp"

namespace zomara {

MonitorRunner::MonitorRunner(const Grid& grid, const SystemOptions& options, std::uint32_t index,
                             std::uint32_t concentrator_count,
                             std::optional<DecisionThreadHooks> hooks)
    : grid_(grid),
      concentrator_count_(concentrator_count),
      hooks_(std::move(hooks)),
      monitor_(grid, options, index, concentrator_count) {
  if (hooks_) {
    view_ = read_view(hooks_->get_time());
    thread_ = std::jthread([this] { run_until_stopped(); });
  }
}

MonitorRunner::~MonitorRunner() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  condition_.notify_one();
}

template <typename Argument, typename Function>
void MonitorRunner::run_task(GridTime now, Argument&& argument, Function function) {
  if (!hooks_) {
    return function(now, argument);
  }
  post_task([function, copy = std::forward<Argument>(argument)](GridTime time, Outbox& /*outbox*/) {
    function(time, copy);
  });
}

void MonitorRunner::post_task(Task task, bool may_drop) {
  const std::scoped_lock lock(mutex_);
  if (may_drop && tasks_.size() >= max_queued_count) {
    ++dropped_count_;
  } else {
    tasks_.push_back(std::move(task));
  }
}

void MonitorRunner::set_model(const wire::GridModel& model) {
  if (!hooks_) {
    return monitor_.set_model(model);
  }
  post_task([this, model](GridTime /*now*/, Outbox& /*outbox*/) { monitor_.set_model(model); },
            false);
}

void MonitorRunner::handle_unit_levels(GridTime now, const wire::UnitLevels& levels) {
  run_task(now, levels, std::bind_front(&FleetMonitor::handle_unit_levels, &monitor_));
}

void MonitorRunner::handle_slice(GridTime now,
                                 const std::shared_ptr<const wire::TableSlice>& slice) {
  run_task(now, slice, std::bind_front(&FleetMonitor::handle_slice, &monitor_));
}

void MonitorRunner::handle_reports(GridTime now, std::vector<AcceptedReport> reports) {
  run_task(now, std::move(reports), [this](GridTime time, const auto& items) {
    visit_with_prefetch(
        items, [this](const AcceptedReport& item) { monitor_.prefetch_report(item.report); },
        [&](const AcceptedReport& item) {
          monitor_.handle_report(time, item.report, item.has_sensor_alarm);
        });
  });
}

void MonitorRunner::handle_meter_reading(GridTime now, UnitId unit,
                                         const wire::MeterReading& reading) {
  run_task(now, reading, [this, unit](GridTime time, const wire::MeterReading& item) {
    monitor_.handle_meter_reading(time, unit, item);
  });
}

void MonitorRunner::handle_line_positions(GridTime now, NodeId sender,
                                          const wire::LinePositions& positions) {
  run_task(now, positions, [this, sender](GridTime time, const wire::LinePositions& item) {
    ++(monitor_.handle_line_positions(time, sender, item) ? accepted_position_count_
                                                          : rejected_count_);
  });
}

void MonitorRunner::handle_update(GridTime now, std::uint32_t sender,
                                  const wire::FactUpdate& update, Outbox& outbox) {
  const auto handle_item = [this, sender](GridTime time, const wire::FactUpdate& item,
                                          Outbox& output) {
    if (!monitor_.handle_update(time, sender, item, output)) {
      ++rejected_count_;
    }
  };
  if (!hooks_) {
    handle_item(now, update, outbox);
    return monitor_.advance_decision(now, outbox);
  }
  auto copy = make_arena_message<wire::FactUpdate>();
  copy->MergeFrom(update);
  post_task([handle_item, copy = std::move(copy)](GridTime time, Outbox& output) {
    handle_item(time, *copy, output);
  });
  wake_thread();
}

void MonitorRunner::handle_timer(GridTime now, Outbox& outbox) {
  if (!hooks_) {
    return monitor_.handle_timer(now, outbox);
  }
  {
    const std::scoped_lock lock(mutex_);
    is_timer_due_ = true;
    if (new_view_) {
      view_ = *std::exchange(new_view_, std::nullopt);
    }
  }
  condition_.notify_one();
}

void MonitorRunner::run_until_stopped() {
  hooks_->prepare_thread();
  std::vector<Task> tasks;
  Outbox outbox;
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || is_timer_due_ || !tasks_.empty(); });
    if (is_stopping_) {
      return;
    }
    tasks.swap(tasks_);
    const bool is_timer_due = std::exchange(is_timer_due_, false);
    lock.unlock();
    for (const Task& task : tasks) {
      task(hooks_->get_time(), outbox);
      publish_output(outbox);
    }
    monitor_.send_facts(hooks_->get_time(), outbox);
    publish_output(outbox);  // The peers need these while this thread decides.
    if (is_timer_due) {
      const GridTime now = hooks_->get_time();
      monitor_.handle_timer(now, outbox);
      publish_output(outbox);
      View view = read_view(now);
      lock.lock();
      new_view_ = std::move(view);
      lock.unlock();
    } else {
      monitor_.advance_decision(hooks_->get_time(), outbox);
      publish_output(outbox);
    }
    tasks.clear();
  }
}

void MonitorRunner::publish_output(Outbox& outbox) {
  if (outbox.empty()) {
    return;
  }
  {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(outbox, std::back_inserter(output_));
  }
  outbox.clear();
  hooks_->notify_output();
}

void MonitorRunner::take_output(Outbox& outbox) {
  const std::scoped_lock lock(mutex_);
  std::ranges::move(output_, std::back_inserter(outbox));
  output_.clear();
}

MonitorRunner::View MonitorRunner::read_view(GridTime now) const {
  View view{.bus_islands = read_bus_islands()};
  for (std::size_t bus = 0; bus < grid_.buses.size(); ++bus) {
    view.excluded_buses.push_back(monitor_.is_bus_excluded(to_id<BusId>(bus)));
  }
  for (std::uint32_t index = 0; index < concentrator_count_; ++index) {
    view.heard_peers.push_back(monitor_.is_peer_heard(now, index));
  }
  return view;
}

std::string MonitorRunner::read_bus_islands() const {
  std::string indexes(monitor_.get_island_count() > 1 ? grid_.buses.size() : 0, 0);
  for (std::size_t bus = 0; bus < indexes.size(); ++bus) {
    indexes[bus] = static_cast<char>(monitor_.find_island(to_id<BusId>(bus)));
  }
  return indexes;
}

bool MonitorRunner::is_bus_excluded(BusId bus) const {
  return hooks_ ? view_.excluded_buses[to_index(bus)] : monitor_.is_bus_excluded(bus);
}

bool MonitorRunner::is_peer_heard(GridTime now, std::uint32_t index) const {
  return hooks_ ? view_.heard_peers[index] : monitor_.is_peer_heard(now, index);
}

std::string MonitorRunner::encode_bus_islands() const {
  return hooks_ ? view_.bus_islands : read_bus_islands();
}

}  // namespace zomara
