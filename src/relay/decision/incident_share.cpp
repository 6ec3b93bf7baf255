#include "relay/decision/incident_share.hpp"

#include <algorithm>
#include <array>

#include <google/protobuf/io/coded_stream.h>

#include "common/protocol/arena_message.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {
namespace {

/// Leaves space for the tags and lengths of the arrays, and for one more feeder.
constexpr std::size_t full_share_size = max_message_size - 60;
constexpr Duration max_repeat_period = 25ms;

GridTime get_age_origin(const wire::IncidentShare& share) {
  return floor_to_sample(to_grid_time(share.as_of_ns()));
}

/// Returns the serialized size that it adds.
std::size_t append_observation(FeederId feeder, const FeederObservation& observation,
                               wire::IncidentShare& share) {
  std::size_t size = 3;  // The readiness and the two flags.
  const auto count_bytes = [&size](std::uint32_t value) {
    size += google::protobuf::io::CodedOutputStream::VarintSize32(value);
    return value;
  };
  const auto encode_age = [&, origin = get_age_origin(share)](GridTime time) {
    const Duration age = std::max(origin - time, Duration::zero());
    return count_bytes(age > opening_retention ? 0 : 1 + age / sample_period);
  };
  share.add_feeders(count_bytes(to_index(feeder)));
  share.add_heard_ages(encode_age(observation.heard_time));
  share.add_read_ages(encode_age(observation.read_time));
  share.add_opened_ages(encode_age(observation.opened_time));
  share.add_excluded_ages(encode_age(observation.excluded_time));
  share.add_leased_ages(encode_age(observation.lease_expiry - max_lease_duration));
  share.add_has_failed(observation.has_failed);
  share.add_readiness(observation.readiness);
  share.add_is_open(observation.is_open);
  return size;
}

/// A newer reading of the same position is news only while the feeder's relay owes a signal.
bool has_changed(FeederObservation sent, const FeederObservation& current,
                 wire::Participation participation) {
  if (participation < wire::PARTICIPATION_LATE) {
    sent.read_time = current.read_time;
  }
  return sent != current;
}

}  // namespace

std::vector<std::shared_ptr<wire::Message>> ShareWriter::make_shares(
    const wire::IncidentShare& header, const FleetLedger& ledger) {
  const GridTime now = to_grid_time(header.sent_ns());
  const bool is_repeat =
      header.complete_ns() > repeated_complete_ns_ || now - repeat_time_ >= max_repeat_period;
  if (is_repeat) {
    repeated_complete_ns_ = std::max(repeated_complete_ns_, header.complete_ns());
    repeat_time_ = now;
    ++repeat_count_;
  }

  std::vector<std::shared_ptr<wire::Message>> messages;
  wire::IncidentShare* share = nullptr;
  std::size_t share_size = 0;
  const auto begin_share = [&] {
    share_size = header.ByteSizeLong();
    share = messages.emplace_back(make_arena_message<wire::Message>())->mutable_incident_share();
    *share = header;
    // Without the repeated changes, a peer that missed a few shares has only the older samples.
    share->set_complete_ns(
        std::max<std::int64_t>(0, header.complete_ns() - share_repeat_duration.count()));
  };
  if (is_repeat || header.census_ns() != sent_header_.census_ns() ||
      header.notice().rank() != sent_header_.notice().rank()) {
    begin_share();
  }
  sent_header_ = header;
  for (std::size_t index = 0; index < sent_.size(); ++index) {
    const FeederId feeder = served_feeders_[index];
    const FeederObservation& observation = ledger.get_observation(feeder);
    if (!ledger.is_in_scope(feeder) && !observation.is_open &&
        observation.heard_time < to_grid_time(header.census_ns())) {
      continue;
    }
    SentFeeder& sent = sent_[index];
    const wire::Participation participation = ledger.get_standing(feeder).participation;
    if (has_changed(sent.observation, observation, participation)) {
      sent = {observation, now};
    }
    // A peer must know every exclusion before it grants a lease.
    const bool is_refreshed =
        participation == wire::PARTICIPATION_EXCLUDED ||
        (index + repeat_count_) % (share_refresh_period / max_repeat_period) == 0;
    if (sent.change_time == now ||
        (is_repeat && (is_refreshed || now - sent.change_time <= share_repeat_duration))) {
      if (share == nullptr || share_size > full_share_size) {
        begin_share();
      }
      share_size += append_observation(feeder, observation, *share);
    }
  }
  if (is_repeat) {
    share->set_complete_ns(header.complete_ns());
  }
  return messages;
}

bool is_valid_share(GridTime now, const wire::IncidentShare& share, std::size_t feeder_count) {
  const std::array sizes = {share.heard_ages_size(),  share.read_ages_size(),
                            share.opened_ages_size(), share.excluded_ages_size(),
                            share.leased_ages_size(), share.has_failed_size(),
                            share.readiness_size(),   share.is_open_size()};
  const std::array times_ns = {share.sent_ns(), share.first_sent_ns(), share.as_of_ns(),
                               share.onset_ns(), share.census_ns()};
  return std::ranges::all_of(sizes, [&](int size) { return size == share.feeders_size(); }) &&
         std::ranges::all_of(
             times_ns,
             [&](std::int64_t time_ns) { return is_recent(time_ns, now, max_onset_age); }) &&
         (share.complete_ns() == 0 || is_recent(share.complete_ns(), now, max_onset_age)) &&
         std::ranges::all_of(share.readiness(), wire::Readiness_IsValid) &&
         std::ranges::all_of(share.feeders(),
                             [&](std::uint32_t feeder) { return feeder < feeder_count; });
}

FeederObservation read_observation(const wire::IncidentShare& share, int index) {
  const auto decode_age = [origin = get_age_origin(share)](std::uint32_t age) {
    return age == 0 ? distant_past : origin - (age - 1) * sample_period;
  };
  return {.heard_time = decode_age(share.heard_ages(index)),
          .read_time = decode_age(share.read_ages(index)),
          .opened_time = decode_age(share.opened_ages(index)),
          .excluded_time = decode_age(share.excluded_ages(index)),
          .lease_expiry = decode_age(share.leased_ages(index)) + max_lease_duration,
          .readiness = share.readiness(index),
          .is_open = share.is_open(index),
          .has_failed = share.has_failed(index)};
}

}  // namespace zomara
