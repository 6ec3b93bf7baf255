#include "common/protocol/frame_assembler.hpp"

#include <algorithm>
#include <map>

#include "common/core/link_capacity.hpp"

namespace zomara {
namespace {

bool has_same_breakers(const wire::RelayStatus& left, const wire::RelayStatus& right) {
  return left.synced_mask() == right.synced_mask() && left.open_mask() == right.open_mask() &&
         std::ranges::equal(left.operation_counts(), right.operation_counts());
}

template <typename Item>
std::vector<Item> take_second_half(std::vector<Item>& items, std::size_t kept_count) {
  std::vector<Item> half(items.begin() + kept_count, items.end());
  items.resize(kept_count);
  return half;
}

/// Drops each report and meter reading that is `max_frame_span` older than its source's newest.
void drop_old_samples(ReportFrame& frame) {
  std::map<NodeId, GridTime> newest_times;
  const auto get_meter_time = [](const SampledMessage& item) {
    return GridTime(item.message->meter_reading().sample_index() * sample_period);
  };
  for (const Report& report : frame.reports) {
    newest_times[to_node(report.feeder)] = report.sample_time;
  }
  for (const SampledMessage& item : frame.messages) {
    newest_times[item.sender] = std::max(newest_times[item.sender], get_meter_time(item));
  }
  std::erase_if(frame.reports, [&](const Report& report) {
    return report.sample_time + max_frame_span <= newest_times[to_node(report.feeder)];
  });
  std::erase_if(frame.messages, [&](const SampledMessage& item) {
    return item.message->has_meter_reading() &&
           get_meter_time(item) + max_frame_span <= newest_times[item.sender];
  });
}

void send_frame(NodeId concentrator, ReportFrame& frame,
                const FrameAssembler::Sender& send_payload) {
  if (const std::optional<std::string> payload = encode_report_frame(frame)) {
    send_payload(concentrator, *payload);
  } else if (frame.reports.size() + frame.messages.size() > 1) {
    // Consecutive readings of a meter share their history only within one frame.
    std::ranges::stable_sort(frame.messages, {}, &SampledMessage::sender);
    ReportFrame rest{take_second_half(frame.reports, (frame.reports.size() + 1) / 2),
                     take_second_half(frame.messages, frame.messages.size() / 2)};
    send_frame(concentrator, frame, send_payload);
    send_frame(concentrator, rest, send_payload);
  }
}

}  // namespace

ReportFrame& FrameAssembler::get_frame(NodeId concentrator) {
  auto entry = std::ranges::find_if(
      frames_, [&](const auto& candidate) { return candidate.first >= concentrator; });
  if (entry == frames_.end() || entry->first != concentrator) {
    entry = frames_.emplace(entry, concentrator, ReportFrame());
  }
  return entry->second;
}

void FrameAssembler::add_report(NodeId concentrator, const Report& report) {
  std::vector<Report>& reports = get_frame(concentrator).reports;
  const auto get_key = [](const Report& item) { return std::pair(item.feeder, item.sample_time); };
  const auto next = std::ranges::lower_bound(reports, get_key(report), {}, get_key);
  if (next == reports.end() || get_key(*next) != get_key(report)) {
    reports.insert(next, report);
  }
}

void FrameAssembler::add_message(NodeId concentrator, SampledMessage message) {
  std::vector<SampledMessage>& messages = get_frame(concentrator).messages;
  const wire::RelayStatus& status = message.message->relay_status();
  for (SampledMessage& other : messages) {
    if (message.message->has_relay_status() && other.message->has_relay_status() &&
        has_same_breakers(status, other.message->relay_status())) {
      other = status.read_ns() > other.message->relay_status().read_ns() ? message : other;
      return;
    }
  }
  messages.push_back(std::move(message));
}

void FrameAssembler::add_meter_reading(UplinkId uplink, std::uint32_t concentrator_count,
                                       const SampledMessage& message) {
  for (const NodeId concentrator :
       get_concentrators(FeederId{to_index(uplink)}, concentrator_count)) {
    add_message(concentrator, message);
  }
}

void FrameAssembler::thin_reports() {
  // A median of three outvotes one bad sensor.
  constexpr int reports_per_sample = 3;
  for (auto& [concentrator, frame] : frames_) {
    drop_old_samples(frame);
    std::vector<Report>& reports = frame.reports;
    const auto is_newest = [&](std::size_t index) {
      return index + 1 == reports.size() || reports[index + 1].feeder != reports[index].feeder;
    };
    std::map<GridTime, int> kept_counts;
    std::vector<Report> kept_reports;
    for (std::size_t index = 0; index < reports.size(); ++index) {
      kept_counts[reports[index].sample_time] += is_newest(index) ? 1 : 0;
    }
    for (std::size_t index = 0; index < reports.size(); ++index) {
      if (is_newest(index) || kept_counts[reports[index].sample_time]++ < reports_per_sample) {
        kept_reports.push_back(reports[index]);
      }
    }
    reports = std::move(kept_reports);
  }
}

void FrameAssembler::send_frames(const Sender& send_payload) {
  for (auto& [concentrator, frame] : frames_) {
    if (!frame.reports.empty() || !frame.messages.empty()) {
      send_frame(concentrator, frame, send_payload);
      frame.reports.clear();
      frame.messages.clear();
    }
  }
}

}  // namespace zomara
