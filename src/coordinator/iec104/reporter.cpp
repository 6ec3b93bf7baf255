#include "coordinator/iec104/reporter.hpp"

namespace zomara::iec104 {

Reporter::Reporter(const ProcessImage& image, std::string master, std::uint16_t common_address)
    : image_(image),
      points_(image.get_points()),
      common_address_(common_address),
      events_(image, std::move(master)) {
  set_status(Signal::command_status, 0);
  set_status(Signal::telemetry_status, 0);
}

void Reporter::start_connection() {
  sent_values_.assign(points_.get_monitored_count(), std::nullopt);
  scan_index_ = 0;
  handle_snapshot();
}

void Reporter::stop_connection() {
  events_.rewind();
  interrogation_.reset();
}

void Reporter::set_status(Signal signal, int http_status) {
  statuses_[points_.get_index(signal)] = {static_cast<float>(http_status), Quality::good};
}

std::optional<std::string> Reporter::take_asdu(MonotonicTime now, std::uint64_t frame_count) {
  if (events_.peek_event() != nullptr) {
    return take_events(frame_count);
  }
  return interrogation_ ? continue_interrogation() : take_changes(now);
}

std::string Reporter::take_events(std::uint64_t frame_count) {
  const auto get_type = [&](const Event* event) { return *points_[event->point_index].event_type; };
  const Event* event = events_.peek_event();
  AsduBuilder asdu(get_type(event), Cause::spontaneous, common_address_);
  for (; event != nullptr && asdu.has_room_for(get_type(event), Cause::spontaneous);
       event = events_.peek_event()) {
    const Value value{event->state, Quality::good};
    asdu.add_object(points_[event->point_index].address, value, event->time_tag);
    // If the point has changed since, the scan for changes sends its present value.
    sent_values_[event->point_index] = value;
    events_.pop_event(frame_count);
  }
  unscanned_count_ = sent_values_.size();
  return asdu.get_bytes();
}

std::string Reporter::continue_interrogation() {
  auto& [request, index] = *interrogation_;
  if (index == sent_values_.size()) {
    std::string termination = encode_reply(request, common_address_, Cause::activation_termination);
    interrogation_.reset();
    return termination;
  }
  AsduBuilder asdu(points_[index].type, Cause::interrogated, common_address_, request.originator);
  while (index < sent_values_.size() &&
         asdu.has_room_for(points_[index].type, Cause::interrogated)) {
    add_value(index++, asdu);
  }
  return asdu.get_bytes();
}

std::optional<std::string> Reporter::take_changes(MonotonicTime now) {
  std::optional<AsduBuilder> asdu;
  for (; unscanned_count_ > 0; --unscanned_count_) {
    if (const std::optional<Cause> cause = find_change_cause(now, scan_index_)) {
      const TypeId type = points_[scan_index_].type;
      if (!asdu) {
        asdu.emplace(type, *cause, common_address_);
      } else if (!asdu->has_room_for(type, *cause)) {
        break;
      }
      add_value(scan_index_, *asdu);
    }
    scan_index_ = scan_index_ + 1 < sent_values_.size() ? scan_index_ + 1 : 0;
  }
  return asdu ? std::optional(asdu->get_bytes()) : std::nullopt;
}

std::optional<Cause> Reporter::find_change_cause(MonotonicTime now, std::size_t index) const {
  const std::optional<Value>& sent = sent_values_[index];
  if (!sent) {
    return Cause::background;
  }
  const Value value = get_value(index);
  if (value.quality != sent->quality) {
    return Cause::spontaneous;
  }
  const Point& point = points_[index];
  // An exact 0 has a meaning, such as that nothing is shed.
  const bool is_within_deadband =
      value.number == sent->number ||
      (value.number != 0 && std::abs(value.number - sent->number) < point.deadband);
  if (is_within_deadband ||
      (point.event_type && now - image_.get_change_time(index) < max_event_wait)) {
    return std::nullopt;
  }
  return Cause::spontaneous;
}

std::string Reporter::encode_point(std::size_t index, const Request& request) {
  AsduBuilder asdu(points_[index].type, Cause::request, common_address_, request.originator);
  add_value(index, asdu);
  return asdu.get_bytes();
}

Value Reporter::get_value(std::size_t index) const {
  const auto status = statuses_.find(index);
  return status != statuses_.end() ? status->second : image_.get_snapshot().values[index];
}

void Reporter::add_value(std::size_t index, AsduBuilder& asdu) {
  asdu.add_object(points_[index].address, sent_values_[index].emplace(get_value(index)));
}

}  // namespace zomara::iec104
