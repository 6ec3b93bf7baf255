#include "common/protocol/line_positions.hpp"

namespace zomara {
namespace {

/// With three bytes for each, this fills a datagram.
constexpr std::size_t max_line_count = 400;

/// Against loss, a change is repeated at each sample for this long.
constexpr Duration burst_duration = 3 * sample_period;
constexpr Duration repeat_period = 500ms;
constexpr Duration report_lifetime = 4 * repeat_period;

}  // namespace

LinePositionSender::LinePositionSender(std::uint32_t concentrator_count)
    : concentrators_(list_node_ids(Role::concentrator, concentrator_count)) {}

void LinePositionSender::send_positions(GridTime now, std::vector<std::uint32_t> open_lines,
                                        Outbox& outbox) {
  open_lines.resize(std::min(open_lines.size(), max_line_count));
  if (open_lines != open_lines_) {
    open_lines_ = std::move(open_lines);
    change_time_ = now;
  } else if (now - change_time_ < burst_duration
                 ? now - send_time_ < sample_period
                 : open_lines_.empty() || now - send_time_ < repeat_period) {
    return;
  }
  send_time_ = now;
  auto message = std::make_shared<wire::Message>();
  message->mutable_line_positions()->set_sent_ns(to_nanoseconds(now));
  message->mutable_line_positions()->mutable_open_lines()->Assign(open_lines_.begin(),
                                                                  open_lines_.end());
  send_to_each(concentrators_, message, outbox);
}

bool LinePositionTable::add_positions(GridTime now, NodeId sender,
                                      const wire::LinePositions& positions) {
  const GridTime time = to_grid_time(positions.sent_ns());
  if ((sender.role != Role::devices && sender.role != Role::plant) || positions.sent_ns() < 0 ||
      time > now + 1s) {
    return false;
  }
  Report& report = reports_[sender];
  if (time > report.time) {
    OpenLines open_lines;
    for (const std::uint32_t line : positions.open_lines()) {
      const auto known = report.open_lines.find(line);
      open_lines.emplace(line, known == report.open_lines.end() ? time : known->second);
    }
    report = {time, std::move(open_lines)};
  }
  return true;
}

LinePositionTable::OpenLines LinePositionTable::list_open_lines(GridTime now) const {
  OpenLines open_lines;
  for (const auto& [sender, report] : reports_) {
    if (now - report.time > report_lifetime) {
      continue;
    }
    for (const auto& [line, time] : report.open_lines) {
      GridTime& first_time = open_lines.emplace(line, time).first->second;
      first_time = std::min(first_time, time);
    }
  }
  return open_lines;
}

}  // namespace zomara
