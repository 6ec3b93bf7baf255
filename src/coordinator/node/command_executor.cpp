#include "coordinator/node/command_executor.hpp"

#include <algorithm>

#include <fmt/core.h>
#include <boost/locale/encoding_utf.hpp>

#include "coordinator/node/alarm_conditions.hpp"
#include "coordinator/node/capacity.hpp"
#include "coordinator/node/command_description.hpp"
#include "coordinator/node/command_order.hpp"
#include "coordinator/node/proposals.hpp"
#include "coordinator/node/setting_changes.hpp"
#include "coordinator/node/settings.hpp"
#include "coordinator/switching/held_openings.hpp"
#include "coordinator/switching/program.hpp"
#include "coordinator/switching/shed_selection.hpp"
#include "coordinator/switching/switching.hpp"
#include "coordinator/tables/line_status.hpp"
#include "coordinator/tables/shadow_settings.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_description_size = 1'000;
constexpr int max_pending_request_count = 16;

void set_outcome(stored::AuditEntry& entry, const std::string& refusal_reason,
                 const std::string& message) {
  entry.set_is_accepted(refusal_reason.empty());
  entry.set_reason(refusal_reason);
  entry.set_message(message);
}

void set_outcome(stored::AuditEntry& entry, const SwitchingResult& result) {
  set_outcome(entry, result.reason, result.message);
  auto& feeders =
      entry.feeders().empty() ? *entry.mutable_feeders() : *entry.mutable_refusal_feeders();
  for (const FeederId feeder : result.feeders) {
    feeders.Add(to_index(feeder));
  }
}

CommandEffect refuse_without_audit(const std::string& reason, const std::string& message) {
  CommandEffect effect;
  set_outcome(effect.outcome, reason, message);
  return effect;
}

/// Protobuf serializes a string that is not UTF-8, but then cannot parse the record.
bool is_storable_text(const std::string& text, std::size_t max_size) {
  return text.size() <= max_size && boost::locale::conv::utf_to_utf<char>(text) == text;
}

struct ActionVisitor {
  const Observations& node;
  const std::string& operator_name;
  GridTime now;
  CommandEffect& effect;
  std::uint64_t approved_id = 0;  ///< The proposal that the action comes from.

  void change_settings(stored::Settings settings) const {
    record_setting_changes(*node.config.grid, node.config.options, node.get_state().settings,
                           settings, effect.outcome);
    remove_proposals(now, settings, approved_id);
    effect.records.push_back({Stream::settings, settings.SerializeAsString()});
  }

  /// Replaces the effect of the accepted change `action` with a proposal.
  void propose_change(const CommandAction& action) const {
    stored::Settings settings = node.get_state().settings;
    remove_proposals(now, settings);
    effect.records.clear();
    if (settings.proposals_size() >= max_proposal_count) {
      set_outcome(effect.outcome, "too_many_proposals",
                  fmt::format("{} changes already await approval.", max_proposal_count));
    } else {
      set_outcome(
          effect.outcome, "awaiting_approval",
          fmt::format(
              "This is proposal {}. It takes effect if an approver approves it within {} h.",
              add_proposal(action, effect.outcome, settings), proposal_lifetime / 1h));
      effect.records.push_back({Stream::settings, settings.SerializeAsString()});
    }
    effect.outcome.clear_changes();
  }

  // NOLINTNEXTLINE(misc-no-recursion): a proposal is never an approval.
  void operator()(const ApprovalCommand& command) const {
    const stored::Settings& settings = node.get_state().settings;
    const auto proposal =
        std::ranges::find(settings.proposals(), command.proposal_id, &stored::Proposal::id);
    if (proposal == settings.proposals().end() || get_expiry_time(*proposal) <= now) {
      return set_outcome(effect.outcome, "unknown_proposal",
                         fmt::format("Proposal {} does not await approval.", command.proposal_id));
    }
    const stored::AuditEntry& proposed = proposal->entry();
    const ActionVisitor visitor{node, operator_name, now, effect, proposal->id()};
    *effect.outcome.mutable_feeders() = proposed.feeders();
    if (!command.is_approved) {
      set_outcome(effect.outcome, "",
                  fmt::format("Rejected the proposal of {}: {}.", proposed.operator_name(),
                              proposed.description()));
      return visitor.change_settings(settings);
    }
    if (is_same_person(proposed, effect.outcome)) {
      return set_outcome(effect.outcome, "own_proposal",
                         "Another person must approve this proposal.");
    }
    if (has_expired_inhibit(*proposal, now)) {
      return set_outcome(effect.outcome, "proposal_outdated",
                         "The proposed inhibit would end before it takes effect. Reject it.");
    }
    std::visit(visitor, decode_proposal(*proposal, now));
    if (!effect.outcome.is_accepted()) {
      return;
    }
    if (!have_same_old_values(proposed, effect.outcome)) {
      effect.records.clear();
      effect.outcome.clear_changes();
      return set_outcome(effect.outcome, "proposal_outdated",
                         "These settings have changed since the proposal. Reject it.");
    }
    effect.outcome.set_message(fmt::format("Proposed by {}: {}. Reason: {}. {}",
                                           proposed.operator_name(), proposed.description(),
                                           proposed.note(), effect.outcome.message()));
  }

  void operator()(const SettingsChange& change) const {
    const SettingsPreview preview =
        preview_settings(*node.config.grid, node.config.options, node.get_state(), change, now);
    set_outcome(effect.outcome, preview.refusal_reason, preview.message);
    if (effect.outcome.is_accepted()) {
      change_settings(preview.settings);
    }
  }

  void operator()(const AlarmAcknowledgement& command) const {
    for (const Alarm& alarm : node.alarms.rank_alarms(node.get_state().alarms)) {
      if (alarm.id == command.alarm_id && is_after_issue(effect.outcome, alarm.raised_time)) {
        return set_outcome(
            effect.outcome, "superseded",
            "The alarm was raised again after this acknowledgement was issued: " + alarm.message);
      }
    }
    const std::optional<std::string> message = node.alarms.acknowledge_alarm(
        now, command.alarm_id, operator_name, node.get_state().alarms, effect.records);
    if (!message) {
      return set_outcome(effect.outcome, "alarm_not_active",
                         fmt::format("Alarm {} is not active.", command.alarm_id));
    }
    set_outcome(effect.outcome, "", "Acknowledged: " + *message);
    if (command.alarm_id == rollback_alarm_id) {
      effect.records.push_back(
          {Stream::rollback, node.get_state().make_rollback_acknowledgement(now)});
    }
  }

  void operator()(const ShadowCommand& command) const {
    stored::Settings settings = node.get_state().settings;
    set_shadow_mode(command.feeders, command.is_shadowed, settings);
    set_outcome(effect.outcome, "",
                command.is_shadowed
                    ? "Shadow mode begins within 35 s. Until then these feeders can still open."
                    : "These feeders are armed within 35 s.");
    if (node.config.options.start_in_shadow && node.get_state().is_rolled_back()) {
      *effect.outcome.mutable_message() +=
          " With too little load armed, this also waits until store_rolled_back is acknowledged.";
    }
    change_settings(std::move(settings));
  }

  void operator()(const LineCommand& command) const {
    stored::Settings settings = node.get_state().settings;
    mark_lines(*node.config.grid, command.lines, command.is_out_of_service, settings);
    set_outcome(effect.outcome, "",
                fmt::format("Lines out of service: {}.",
                            list_out_of_service_lines(*node.config.grid, settings).size()));
    change_settings(std::move(settings));
  }

  void operator()(const TrimCommand& command) const {
    TrimPlan plan = plan_trim(command, node.config, node.replica.get_mirror(), node.fleet, now);
    set_outcome(effect.outcome, plan.refusal_reason, plan.message);
    effect.records = std::move(plan.log_records);
    effect.trimmed_audit_count = plan.audit_entry_count;
    effect.outcome.set_trimmed_before_ns(plan.audit_entry_count > 0 ? to_nanoseconds(command.before)
                                                                    : 0);
  }

  void operator()(const SwitchingCommand& command) const {
    wire::SwitchingState state = node.switching;
    const CommandOrigin origin{operator_name, to_grid_time(effect.outcome.issued_ns()),
                               effect.outcome.operator_subject()};
    SwitchingResult result =
        apply_switching_command(command, origin, node.make_switching_context(now), state);
    if (result.is_pending &&
        node.get_state().pending_requests.entries_size() >= max_pending_request_count) {
      return set_outcome(
          effect.outcome, "restore_in_progress",
          fmt::format("{} requests already await this restore.", max_pending_request_count));
    }
    set_outcome(effect.outcome, result);
    effect.is_pending = result.is_pending;
    if (result.is_pending) {
      effect.outcome.set_time_ns(to_nanoseconds(result.request_time));
    }
    if (result.is_accepted) {
      effect.records.push_back({Stream::switching, serialize_switching_state(std::move(state))});
      effect.log_records = std::move(result.log_records);
    }
  }
};

bool is_audit_full(const Observations& node, const OperatorCommand& command) {
  const std::size_t size_bytes = node.get_state().audit_size_bytes;
  const auto* action = std::get_if<SwitchingCommand>(&command.action);
  if (action == nullptr) {
    return size_bytes >= max_audit_size_bytes;
  }
  if (!std::holds_alternative<AbortCommand>(*action)) {
    // These protect a crew or the grid, so they cannot wait for an archive.
    const auto* tag = std::get_if<TagCommand>(action);
    const bool is_urgent = (tag != nullptr && tag->is_tagged) ||
                           std::holds_alternative<ManualShedCommand>(*action) ||
                           std::holds_alternative<DeadAreaCommand>(*action) ||
                           std::holds_alternative<OutageActionCommand>(*action);
    return size_bytes >= max_audit_size_bytes + (is_urgent ? max_audit_size_bytes / 2 : 0);
  }
  // An idle abort needs its entry too, which supersedes delayed commands.
  return size_bytes >= 2 * max_audit_size_bytes && !is_running(node.switching.restore()) &&
         !is_running(node.switching.dead_area_opening()) &&
         !is_running(node.switching.manual_shed()) &&
         node.switching.rotating_outage().status() != wire::PROGRAM_RUNNING;
}

/// An approval is ordered against other commands as the change that it makes.
void add_proposal_subject(const OperatorCommand& command, const stored::Settings& settings,
                          stored::AuditEntry& entry) {
  const auto* approval = std::get_if<ApprovalCommand>(&command.action);
  for (const stored::Proposal& proposal : settings.proposals()) {
    if (approval != nullptr && approval->is_approved && proposal.id() == approval->proposal_id) {
      entry.set_kind(proposal.entry().kind());
      entry.set_has_system_setting(proposal.entry().has_system_setting());
      *entry.mutable_feeders() = proposal.entry().feeders();
    }
  }
}

bool takes_outage_opening(const ManualShedCommand& shed, const Observations& node, GridTime now) {
  const SwitchingContext context = node.make_switching_context(now);
  return std::ranges::any_of(
      select_named_feeders(shed, {}, context, node.switching).feeders, [&](FeederId feeder) {
        return is_outage_opening(feeder, context[feeder].breaker, node.switching);
      });
}

/// Returns the shed of `command` if it only precedes a restore that has no answer yet, and that
/// would have suspended it. That restore's scope omits the openings of a rotating outage, so it
/// could not undo a shed that takes one over.
const ManualShedCommand* find_suspended_shed(const Observations& node,
                                             const OperatorCommand& command,
                                             const stored::AuditEntry& entry, GridTime now) {
  const auto* shed = std::get_if<ManualShedCommand>(std::get_if<SwitchingCommand>(&command.action));
  const bool precedes_restore =
      node.switching.restore().status() == wire::PROGRAM_STARTING &&
      std::ranges::all_of(node.switching.requests(), [&](const wire::RestoreRequest& request) {
        return is_after_issue(entry, to_grid_time(request.issued_ns()));
      });
  return shed != nullptr && precedes_restore &&
                 find_superseding_audit_entry(node.get_state(), entry) == nullptr &&
                 !takes_outage_opening(*shed, node, now)
             ? shed
             : nullptr;
}

CommandEffect apply_new_command(const Observations& node, const OperatorCommand& command,
                                GridTime now, CommandEffect effect) {
  const CommittedState& state = node.get_state();
  const ActionVisitor visitor{node, command.operator_name, now, effect};
  add_proposal_subject(command, state.settings, effect.outcome);
  const stored::AuditEntry* later = find_superseding_command(state, effect.outcome);
  if (later == nullptr) {
    std::visit(visitor, command.action);
    if (command.needs_approval && effect.outcome.is_accepted()) {
      visitor.propose_change(command.action);
    }
  } else if (effect.outcome.kind() == stored::COMMAND_ABORT &&
             is_running(node.switching.manual_shed()) &&
             find_superseding_audit_entry(state, effect.outcome) == nullptr) {
    // The later restore only suspends the shed, which would resume if that is refused.
    visitor(SwitchingCommand(AbortCommand{.keeps_restore = true}));
  } else if (const ManualShedCommand* shed =
                 find_suspended_shed(node, command, effect.outcome, now)) {
    ManualShedCommand suspended = *shed;
    suspended.precedes_restore = true;
    visitor(SwitchingCommand(suspended));
  } else if (later->trimmed_before_ns() > std::max<std::int64_t>(effect.outcome.issued_ns(), 0)) {
    set_outcome(effect.outcome, "superseded",
                "This command is older than an archive of the audit trail, so it was not executed "
                "now. An earlier attempt may have taken effect: look for it in that archive.");
  } else {
    set_outcome(effect.outcome, "superseded",
                fmt::format("This command was delayed, and would undo a later one by {}: {}.",
                            later->operator_name(), later->description()));
  }
  const bool is_trim = std::holds_alternative<TrimCommand>(command.action);
  if (!(is_trim && effect.outcome.is_accepted()) && is_audit_full(node, command)) {
    return is_trim ? effect
                   : refuse_without_audit("audit_full",
                                          "The audit trail is full. Run `zomara archive`.");
  }
  if (effect.is_pending) {
    stored::PendingRequests requests = state.pending_requests;
    *requests.add_entries() = effect.outcome;
    effect.records.push_back({Stream::pending_requests, requests.SerializeAsString()});
  } else {
    effect.records.push_back(
        {Stream::audit, effect.outcome.SerializeAsString(), effect.trimmed_audit_count});
  }
  return effect;
}

}  // namespace

CommandEffect execute_command(const Observations& node, const OperatorCommand& command,
                              GridTime now) {
  CommandEffect effect{describe_command(*node.config.grid, command, now)};
  if (command.request_id.empty() || !is_storable_text(command.request_id, max_request_id_size) ||
      !is_storable_text(command.operator_name, max_operator_name_size) ||
      !is_storable_text(effect.outcome.description(), max_description_size)) {
    return refuse_without_audit(
        "invalid_request",
        fmt::format("Text must be UTF-8: 1 to {} bytes for request_id, at most {} for the operator "
                    "name, and at most {} for the other fields together.",
                    max_request_id_size, max_operator_name_size, max_description_size));
  }
  const CommittedState& state = node.get_state();
  const stored::AuditEntry* pending =
      find_request(state.pending_requests.entries(), command.request_id);
  if (const auto* first =
          pending != nullptr ? pending : find_request(state.audit, command.request_id)) {
    if (first->command_hash() == effect.outcome.command_hash() &&
        first->operator_name() == command.operator_name &&
        first->operator_subject() == command.operator_subject) {
      return {.outcome = *first, .is_pending = pending != nullptr};
    }
    return refuse_without_audit(
        "request_id_reused",
        fmt::format("request_id {} was used for another command, by {}: {}.", command.request_id,
                    first->operator_name(), first->description()));
  }
  return apply_new_command(node, command, now, std::move(effect));
}

void resolve_pending_requests(const stored::PendingRequests& requests,
                              const std::vector<SwitchingResult>& answers, GridTime now,
                              WriteBatch& batch) {
  stored::PendingRequests remaining;
  for (stored::AuditEntry entry : requests.entries()) {
    const auto answer =
        std::ranges::find(answers, to_grid_time(entry.time_ns()), &SwitchingResult::request_time);
    if (answer != answers.end()) {
      set_outcome(entry, *answer);
      entry.set_resolved_ns(to_nanoseconds(now));
      batch.push_back({Stream::audit, entry.SerializeAsString()});
    } else {
      *remaining.add_entries() = std::move(entry);
    }
  }
  if (remaining.entries_size() != requests.entries_size()) {
    batch.push_back({Stream::pending_requests, remaining.SerializeAsString()});
  }
}

}  // namespace zomara
