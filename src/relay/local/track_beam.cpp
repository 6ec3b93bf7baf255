#include "relay/local/track_beam.hpp"

#include "common/core/prefetch.hpp"

namespace zomara {
namespace {

// The first round of a shed is all of the loss but for failed relays, unless the fleet doubts the
// size or reserves the load of silent relays.
constexpr EventStep whole_round{EventOutcome::answered, 0.96F, 0.06F, 0.1};
constexpr EventStep partial_round{EventOutcome::answered, 0.6F, 0.2F, 0.05};

/// A later round, as a share of the remainder or of `min_remainder_share`.
constexpr EventStep later_round{EventOutcome::answered, 0.8F, 0.45F, 0.05};
constexpr float min_remainder_share = 0.15F;

// A loss with no unit is reversed if it is generation that stopped in a fault. With no sign of one,
// it is a purely resistive fault that main protection clears, which the faults' responses fit
// poorly.
constexpr EventStep reversal{EventOutcome::other, 1, 0.05F, 0.1};
constexpr int main_clearing_count = count_samples(150ms);

constexpr EventStep clearing{EventOutcome::answered, 1, 0.02F, 0.1};
constexpr EventStep clearing_by_line{EventOutcome::other, 1, 0.02F, 0.1};

/// The probability that something which was not simulated begins at one sample.
constexpr double release_probability = 0.02;

/// A shed has later rounds, and a clearing a reclosing. But a return of generation has no sequel,
/// and a fault rarely clears unseen.
constexpr double rare_release_probability = 0.0003;

/// A response from a few simulations is too sure of itself, so its likelihood has this exponent
/// when losses are compared.
constexpr double information_share = 0.4;

/// A belief omits each explanation that is less probable.
constexpr double min_probability = 1e-5;

// A track is dropped this far below the best score, or below the best of its class, which is losses
// or the rest. A fault's track explains the jumps of a sag and leads until the sag has ended, so a
// loss must also be this far below the plain swing.
constexpr double best_margin = 20;
constexpr double class_margin = 14;
constexpr double swing_margin = 12;

// The most tracks of each class. Nothing ranks the losses of a gap until a few samples after it. A
// fault fits its first samples loosely, and each one that is dropped becomes evidence for a loss.
constexpr std::size_t max_other_count = 120;
constexpr std::size_t max_loss_count = 80;
constexpr std::size_t max_gap_loss_count = 500;
constexpr int gap_ranking_count = 8;

// Once their jumps have passed, tracks of one source merge if their shed shares and relative sizes
// are this close.
constexpr float merged_share_difference = 0.15F;
constexpr double merged_size_difference = 0.25;

bool is_equivalent(const ResponseTrack& left, const ResponseTrack& right) {
  return left.get_source().response == right.get_source().response &&
         left.get_source().unit == right.get_source().unit &&
         left.get_outcome() == right.get_outcome() &&
         std::abs(left.get_onset_index() - right.get_onset_index()) <= max_onset_lag &&
         std::abs(left.get_step_share() - right.get_step_share()) < merged_share_difference &&
         std::abs(left.get_size().mean_mw / right.get_size().mean_mw - 1) < merged_size_difference;
}

/// Adds the probability of `track` to an equivalent one of `tracks`, and returns whether one
/// exists.
bool merge_track(const ResponseTrack& track, std::span<ResponseTrack* const> tracks) {
  const auto match = std::ranges::find_if(tracks, [&](const ResponseTrack* other) {
    return other->get_score() >= track.get_score() && is_equivalent(*other, track);
  });
  if (match != tracks.end()) {
    (*match)->add_score(std::log1p(std::exp(track.get_score() - (*match)->get_score())));
  }
  return match != tracks.end();
}

bool is_last_sample(SampleIndex onset_index, SampleIndex index) {
  return index - onset_index + 1 >= incident_response_length;
}

}  // namespace

ResponseTrack& TrackBeam::add_track(const BaselineTrack& baseline, const EventSource& source,
                                    const TrackSample& first) {
  return *tracks_.emplace_back(std::make_unique<ResponseTrack>(baseline, source, first));
}

void TrackBeam::add_steps(const ResponseTrack& track, const TrackSample& sample) {
  const auto add_step = [&](const EventStep& step, bool is_possible) {
    if (is_possible) {
      tracks_.emplace_back(std::make_unique<ResponseTrack>(track))->add_step(step, sample);
    }
  };
  const bool is_first = track.get_step_count() == 0;
  if (!is_loss(*track.get_source().hypothesis)) {
    // A line recloses only after a dead time, and the release covers that.
    const bool may_clear = is_first && track.get_source().hypothesis->is_short_circuit();
    add_step(clearing, may_clear);
    add_step(clearing_by_line, may_clear && sample.is_valid);
    return;
  }
  // A gap would hide the difference between the steps, so it has only the likeliest one.
  add_step(whole_round, is_first && sample.is_rising);
  if (sample.is_valid) {
    const bool is_late = sample.index - track.get_onset_index() >= main_clearing_count;
    add_step(reversal, is_first && !track.get_source().unit && (!is_late || track.has_fault()));
    add_step(partial_round, is_first && sample.is_rising);
    const float remainder = std::max(1 - track.get_step_share(), min_remainder_share);
    add_step({later_round.outcome, remainder * later_round.share,
              remainder * later_round.share_sigma, later_round.probability},
             sample.is_rising && track.get_outcome() == EventOutcome::answered &&
                 track.get_step_count() < ResponseTrack::max_step_count);
  }
}

void TrackBeam::add_sample(const TrackSample& sample, bool may_begin_step) {
  gap_index_ = sample.is_valid ? gap_index_ : sample.index;
  for (std::size_t index = may_begin_step ? tracks_.size() : 0; index-- > 0;) {
    if (sample.index - tracks_[index]->get_step_index() > max_onset_lag) {
      add_steps(*tracks_[index], sample);
    }
  }
  for (std::size_t index = 0; index < tracks_.size(); ++index) {
    // The tracks leave the cache between samples.
    if (index + 1 < tracks_.size()) {
      prefetch_bytes(std::as_bytes(std::span(tracks_[index + 1].get(), 1)));
    }
    tracks_[index]->add_sample(sample);
  }
}

void TrackBeam::find_best(SampleIndex now) {
  best_score_ = swing_score_ + get_other_gain();
  best_onset_index_.reset();
  const auto add_candidate = [this](double score, SampleIndex onset_index) {
    if (score > best_score_) {
      best_score_ = score;
      best_onset_index_ = onset_index;
    }
  };
  std::erase_if(released_losses_, [now](const auto& entry) {
    return is_last_sample(entry.second.explanation.onset_index, now - 1);
  });
  for (const auto& [response, loss] : released_losses_) {
    add_candidate(swing_score_ + loss.gain, loss.explanation.onset_index);
  }
  for (const std::unique_ptr<ResponseTrack>& track : tracks_) {
    add_candidate(track->get_score(), track->get_onset_index());
  }
  has_ended_ = best_onset_index_ && is_last_sample(*best_onset_index_, now);
}

void TrackBeam::release_track(const ResponseTrack& track) {
  const wire::Hypothesis& source = *track.get_source().hypothesis;
  const bool is_rare = is_loss(source) ? !track.is_lasting_loss()
                                       : source.is_short_circuit() && track.get_step_count() == 0;
  const double gain = track.get_score() - swing_score_ +
                      std::log(is_rare ? rare_release_probability : release_probability);
  if (!track.is_lasting_loss()) {
    other_gain_ = std::max(other_gain_, gain);
  } else if (track.get_step_count() > 0) {  // With no shed, only the trace shows that a loss lasts.
    if (ReleasedLoss& loss = released_losses_[track.get_source().response]; gain > loss.gain) {
      loss = {gain, track.describe_loss()};
    }
  }
}

void TrackBeam::prune_tracks(const TrackSample& sample, double swing_score) {
  swing_score_ = swing_score;
  find_best(sample.index);
  if (has_ended_) {
    return;
  }
  std::vector<std::pair<double, std::unique_ptr<ResponseTrack>>> entries;
  for (std::unique_ptr<ResponseTrack>& track : tracks_) {
    const double score = track->get_score() +
                         compute_log_size_weight(prior_, track->get_source(), track->get_size());
    if (std::isfinite(score) && !is_last_sample(track->get_onset_index(), sample.index)) {
      entries.emplace_back(score, std::move(track));
    }
  }
  tracks_.clear();
  std::ranges::stable_sort(entries, std::greater(), [](const auto& entry) { return entry.first; });

  struct TrackClass {
    double min_score;
    std::size_t free_count;
  };
  TrackClass others{best_score_ - best_margin, max_other_count};
  TrackClass losses{
      std::min(others.min_score, swing_score_ - swing_margin),
      sample.index - gap_index_ < gap_ranking_count ? max_gap_loss_count : max_loss_count};
  std::vector<ResponseTrack*> settled_tracks;
  for (auto& [score, track] : entries) {
    TrackClass& limits = track->is_lasting_loss() ? losses : others;
    limits.min_score = std::max(limits.min_score, score - class_margin);
    const bool is_settled =
        sample.index - std::max(track->get_step_index(), gap_index_) >= pulse_count;
    if (score < limits.min_score || limits.free_count == 0 ||
        (is_settled && merge_track(*track, settled_tracks))) {
      continue;
    }
    if (is_settled) {
      settled_tracks.push_back(track.get());
      release_track(*track);
    }
    --limits.free_count;
    tracks_.push_back(std::move(track));
  }
  min_gains_ = {others.min_score - swing_score_, losses.min_score - swing_score_};
}

LossBelief TrackBeam::compute_belief(double swing_score) const {
  LossBelief belief;
  double loss_odds = 0;
  // The first term limits the evidence.
  double other_odds = std::exp(-2 * best_margin) + std::exp(swing_score - best_score_) +
                      std::exp(swing_score_ + other_gain_ - best_score_);
  const auto add_loss = [&](const LossExplanation& explanation, double score) {
    const double odds = std::exp(score - best_score_);
    const double weight = std::exp(information_share * (score - best_score_));
    const std::vector<LossExplanation> losses = weigh_sizes(prior_, explanation);
    other_odds += losses.empty() ? odds : 0;
    for (LossExplanation loss : losses) {
      loss_odds += loss.probability * odds;
      loss.probability *= weight;
      belief.explanations.push_back(loss);
    }
  };
  for (const std::unique_ptr<ResponseTrack>& track : tracks_) {
    if (!std::isfinite(track->get_score())) {
      continue;
    }
    if (track->is_lasting_loss()) {
      add_loss(track->describe_loss(), track->get_score());
    } else {
      other_odds += std::exp(track->get_score() - best_score_);
    }
  }
  for (const auto& [response, loss] : released_losses_) {
    if (swing_score_ + loss.gain > best_score_ - best_margin) {
      add_loss(loss.explanation, swing_score_ + loss.gain);
    }
  }
  const auto sum_probabilities = [&] {
    return belief.compute_mean([](const LossExplanation&) { return 1; });
  };
  std::erase_if(belief.explanations,
                [limit = min_probability * sum_probabilities()](const LossExplanation& loss) {
                  return !(loss.probability > limit);
                });
  if (belief.explanations.empty()) {
    return {};
  }
  for (const double total = sum_probabilities(); LossExplanation & loss : belief.explanations) {
    loss.probability /= total;
  }
  std::ranges::stable_sort(belief.explanations, std::greater(), &LossExplanation::probability);
  belief.evidence = std::log(loss_odds / other_odds);
  return belief;
}

}  // namespace zomara
