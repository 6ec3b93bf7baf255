#include "relay/node/relay_fixture.hpp"

#include <algorithm>

#include "model/signatures/response_model.hpp"
#include "relay/node/table_slices.hpp"
#include "sim/baselines/rocof_scheme.hpp"

namespace zomara {

RelayFixture::RelayFixture() {
  config = {.feeder = FeederId{own_feeder}, .fallback_hz = 48.7, .fallback_delay_s = 0.1};
  config.options.backup_trip = false;
  for (std::size_t index = 0; index < breakers.size(); ++index) {
    config.substation_feeders.push_back(to_id<FeederId>(first_feeder + index));
  }
  restart_relay();
  run_for(1200ms);
}

void RelayFixture::restart_relay() {
  write_in_flight.reset();
  messages.clear();
  commands.clear();
  reports.clear();
  RelayServices services{
      .verify_signature =
          [this](SignatureKind kind, std::string_view payload, std::string_view signature,
                 std::uint32_t) {
            return verify_signature(kind, payload, signature, coordinator_keys.public_key);
          },
      .parse_model = [](const std::string&,
                        std::string_view content) { return parse_response_model(content); },
      .make_baseline = make_rocof_scheme,
      .get_watchdog_time =
          [this](FeederId feeder) { return watchdog_times.at(to_index(feeder) - first_feeder); }};
  relay.emplace(config, std::move(services), BootId{++boot_count_}, disk);
}

void RelayFixture::run_for(Duration duration) {
  for (; duration > 0s; duration -= sample_period) {
    advance_clock(sample_period);
    deliver_sample(now.grid);
  }
}

void RelayFixture::advance_clock(Duration duration) {
  now = {now.monotonic + duration, now.grid + duration};
}

void RelayFixture::deliver_sample(GridTime time) {
  RelayOutput output;
  const double load_mw = breakers[own_index].is_open ? 0 : 2 * frequency_hz / 50;
  relay->handle_sample(
      now,
      {time, frequency_hz, 1, load_mw, breakers, unsaved_counters, unknown_breakers,
       unexplained_openings, untimed_openings, interrupted_breakers, unobserved_breakers},
      output);
  perform_output(output);
}

void RelayFixture::deliver_message(const wire::Message& message, NodeId sender) {
  RelayOutput output;
  relay->handle_message(now, sender, message, output);
  perform_output(output);
}

void RelayFixture::complete_write(bool is_durable) {
  const DiskWrite write = std::exchange(write_in_flight, std::nullopt).value();
  if (is_durable) {
    apply_write(write, disk);
  }
  RelayOutput output;
  relay->handle_write_completion(now, is_durable, output);
  perform_output(output);
}

void RelayFixture::perform_output(RelayOutput& output) {
  for (const OutgoingMessage& item : output.messages) {
    EXPECT_LE(item.message->ByteSizeLong(), max_message_size);
    messages.push_back(item);
  }
  if (output.command) {
    commands.push_back(*output.command);
  }
  std::ranges::copy(output.backup_commands, std::back_inserter(backup_commands));
  if (output.station_key) {
    station_keys.push_back(*output.station_key);
  }
  if (output.report) {
    reports.push_back(*output.report);
  }
  if (output.write) {
    EXPECT_FALSE(write_in_flight);
    write_in_flight = output.write;
    ++write_count;
    if (disk_mode != DiskMode::stalled) {
      complete_write(disk_mode == DiskMode::working);
    }
  }
}

wire::TableSlice RelayFixture::make_slice(std::uint64_t version) const {
  return make_table_slice(version, now.grid, reports.back().report);
}

wire::Message RelayFixture::sign_slice(const wire::TableSlice& slice) const {
  return sign_table_slice(slice, coordinator_keys);
}

wire::Message RelayFixture::make_order(bool is_close, std::uint32_t operation_count,
                                       GridTime named_time) const {
  wire::SwitchOrder order;
  order.set_feeder(own_feeder);
  order.set_is_close(is_close);
  order.set_operation_count(operation_count);
  order.set_named_ns(to_nanoseconds(named_time));
  order.set_expiry_ns(to_nanoseconds(now.grid + 5s));
  wire::Message message;
  wire::SignedSwitchOrder& body = *message.mutable_switch_order();
  body.set_order(order.SerializeAsString());
  body.set_signature(sign_payload(SignatureKind::switch_order, body.order(), coordinator_keys));
  return message;
}

void RelayFixture::run_until_trip() {
  commands.clear();
  frequency_hz = 48.5;
  for (const GridTime end = now.grid + 2s; commands.empty() && now.grid < end;) {
    frequency_hz -= 0.001;
    run_for(sample_period);
  }
  frequency_hz = 50;
}

void RelayFixture::open_breaker(std::size_t index) {
  breakers[index] = {breakers[index].operation_count + 1, true};
}

void RelayFixture::acknowledge_record(const wire::LogRecord& record) {
  wire::Message message;
  wire::LogKey& key = *message.mutable_log_acknowledgement()->add_keys();
  key.set_feeder(record.feeder());
  key.set_operation_count(record.operation_count());
  key.set_reporter(record.reporter());
  key.set_is_closing(record.has_closing());
  deliver_message(message);
}

std::vector<wire::LogRecord> RelayFixture::list_sent_records(BreakerOperation operation) const {
  std::vector<wire::LogRecord> records;
  for (const OutgoingMessage& item : messages) {
    std::ranges::copy_if(item.message->log_append().records(), std::back_inserter(records),
                         [&](const wire::LogRecord& record) {
                           return record.has_closing() == (operation == BreakerOperation::close);
                         });
  }
  return records;
}

bool RelayFixture::has_reported_opening(std::uint32_t index) const {
  const auto is_in_report = [&](const OutgoingReport& item) {
    return index == own_index && item.report.breaker.value_or(BreakerState{}) != BreakerState{};
  };
  const auto is_in_status = [&](const OutgoingMessage& item) {
    const wire::RelayStatus& status = item.message->relay_status();
    return item.message->has_relay_status() &&
           ((status.open_mask() >> index & 1) != 0 ||
            status.operation_counts(static_cast<int>(index)) != 0);
  };
  return std::ranges::any_of(reports, is_in_report) ||
         std::ranges::any_of(messages, is_in_status) ||
         std::ranges::count(list_sent_records(), first_feeder + index, &wire::LogRecord::feeder) >
             0;
}

}  // namespace zomara
