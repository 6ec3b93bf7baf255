#include "coordinator/node/command_description.hpp"

#include <fmt/format.h>

#include "common/core/time_format.hpp"
#include "common/protocol/keys.hpp"
#include "coordinator/tables/line_status.hpp"

namespace zomara {
namespace {

struct Description {
  std::string text;
  std::vector<FeederId> feeders;
  stored::CommandKind kind = stored::COMMAND_OTHER;
  bool has_system_setting = false;
  decltype(LineCommand::lines) lines;
};

struct DescriptionVisitor {
  const Grid& grid;

  Description operator()(const SettingsChange& change) const {
    std::vector<std::string> fields;
    const auto add_field = [&](std::string_view name, const auto& value) {
      if (value) {
        fields.push_back(fmt::format("{} = {}", name, *value));
      }
    };
    add_field("continuity_price", change.continuity_price);
    add_field("is_protected", change.is_protected);
    add_field("inhibit_duration_s", change.inhibit_duration_s);
    add_field("rotation_period_s", change.rotation_period_s);
    add_field("reserve_credit", change.reserve_credit);
    std::vector<std::string> unit_fields;
    unit_fields.reserve(change.units.size());
    for (const std::uint32_t unit : change.units) {
      unit_fields.push_back(fmt::format("{} {}", change.is_armed == true ? "arm" : "disarm",
                                        grid.units.at(unit).name));
    }
    if (!unit_fields.empty()) {
      fields.push_back(
          format_list(unit_fields, change.is_armed == true ? "units to arm" : "units to disarm"));
    }
    if (change.should_reset_price) {
      fields.emplace_back("reset continuity_price");
    }
    if (change.should_rotate) {
      fields.emplace_back("rotate");
    }
    return {fmt::format("Change settings: {}", fmt::join(fields, ", ")), change.feeders,
            stored::COMMAND_SETTINGS,
            change.should_rotate || change.rotation_period_s || change.reserve_credit ||
                change.is_armed};
  }

  Description operator()(const AlarmAcknowledgement& command) const {
    return {"Acknowledge alarm " + command.alarm_id};
  }

  Description operator()(const ShadowCommand& command) const {
    return {command.is_shadowed ? "Enter shadow mode" : "Arm", command.feeders,
            stored::COMMAND_SETTINGS};
  }

  Description operator()(const LineCommand& command) const {
    return {fmt::format("Mark {} service: {}", command.is_out_of_service ? "out of" : "in",
                        format_list(get_line_names(grid, command.lines), "lines")),
            {},
            stored::COMMAND_SETTINGS,
            false,
            command.lines};
  }

  Description operator()(const ApprovalCommand& command) const {
    return {fmt::format("{} proposal {}", command.is_approved ? "Approve" : "Reject",
                        command.proposal_id)};
  }

  Description operator()(const TrimCommand& command) const {
    return {"Trim the log and the audit trail before " + format_utc(command.before)};
  }

  Description operator()(const SwitchingCommand& command) const {
    return std::visit(*this, command);
  }

  Description operator()(const RestoreCommand& command) const {
    std::string text = command.feeders.empty() ? "Restore all" : "Restore";
    if (command.mw) {
      text = fmt::format("Restore {} MW", *command.mw);
    }
    if (command.island_bus) {
      text += " in the island of " + get_name(*command.island_bus);
    }
    return {text + format_buses(command.buses),
            command.feeders.empty() ? list_feeders(command.buses) : command.feeders,
            stored::COMMAND_RESTORE};
  }

  Description operator()(const DeadAreaCommand& command) const {
    return {"Open all dead feeders" + format_buses(command.buses), list_feeders(command.buses),
            stored::COMMAND_DEAD_AREA_OPENING};
  }

  Description operator()(const AbortCommand& /*command*/) const {
    return {"Abort", {}, stored::COMMAND_ABORT};
  }

  Description operator()(const ManualShedCommand& command) const {
    return {(command.mw > 0 ? fmt::format("Shed {} MW", command.mw) : "Shed") +
                format_substations(command.substations),
            command.feeders, stored::COMMAND_MANUAL_SHED};
  }

  Description operator()(const OutagePlanCommand& command) const {
    const auto* duration = std::get_if<Duration>(&command.end);
    return {
        fmt::format("{} {} MW from {} {}, in slots of {} s{}{}",
                    command.should_replace ? "Replace the rotating outage: rotate" : "Rotate",
                    command.mw, command.start_time ? format_utc(*command.start_time) : "now",
                    duration != nullptr ? fmt::format("for {} s", to_seconds(*duration))
                                        : "to " + format_utc(std::get<GridTime>(command.end)),
                    to_seconds(command.slot_duration), format_names(", among ", command.tariffs),
                    format_substations(command.substations)),
        {},
        stored::COMMAND_ROTATING_OUTAGE};
  }

  Description operator()(const OutageActionCommand& command) const {
    return {fmt::format("Rotating outage: {}", outage_action_names.at(to_index(command.action))),
            {},
            stored::COMMAND_ROTATING_OUTAGE};
  }

  Description operator()(const TagCommand& command) const {
    if (!command.tag_ids.empty()) {
      return {fmt::format("Remove do-not-close tag {}{}", format_list(command.tag_ids, "ids"),
                          format_note(command.note)),
              command.feeders};
    }
    return {fmt::format("{} do-not-close tag{}", command.is_tagged ? "Add" : "Remove",
                        format_note(command.note)),
            command.feeders,
            command.is_tagged ? stored::COMMAND_TAG : stored::COMMAND_TAG_REMOVAL_WITHOUT_ID};
  }

  Description operator()(const FieldCheckCommand& command) const {
    const bool exists = to_index(command.substation) < grid.substations.size();
    return {fmt::format("Field check of {}, {} open{}",
                        exists ? grid[command.substation].name : "an unknown substation",
                        command.open_feeders.size(), format_note(command.note)),
            command.open_feeders};
  }

  std::string get_name(BusId bus) const {
    return to_index(bus) < grid.buses.size() ? grid[bus].name : "an unknown substation";
  }

  /// The audit entry lists the feeders of every bus, so the text names only the first.
  std::string format_buses(const std::vector<BusId>& buses) const {
    if (buses.empty()) {
      return "";
    }
    return " at " + get_name(buses.front()) +
           (buses.size() > 1 ? fmt::format(" and {} more", buses.size() - 1) : "");
  }

  std::vector<FeederId> list_feeders(const std::vector<BusId>& buses) const {
    std::vector<FeederId> feeders;
    for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
      if (std::ranges::binary_search(buses, grid.feeders[index].bus)) {
        feeders.push_back(to_id<FeederId>(index));
      }
    }
    return feeders;
  }

  std::string format_substations(const std::vector<BusId>& buses) const {
    std::vector<std::string> names;
    names.reserve(buses.size());
    for (const BusId bus : buses) {
      names.push_back(get_name(bus));
    }
    return format_names(" at ", names);
  }

  /// A list of over `max_size` bytes is replaced by its count, `noun` and hash. The default leaves
  /// room in a description for a note, or for the other fields of a change.
  template <typename Items>
  static std::string format_list(const Items& items, std::string_view noun,
                                 std::size_t max_size = 700) {
    std::string text = fmt::format("{}", fmt::join(items, ", "));
    if (text.size() <= max_size) {
      return text;
    }
    const std::string hash = hash_content(text);
    return fmt::format("{} {} with hash {:02x}", items.size(), noun,
                       fmt::join(std::vector<std::uint8_t>(hash.begin(), hash.end()), ""));
  }

  /// A description can have two of these.
  static std::string format_names(std::string_view prefix, const std::vector<std::string>& names) {
    constexpr std::size_t max_list_size = 300;
    return names.empty() ? "" : std::string(prefix) + format_list(names, "names", max_list_size);
  }

  static std::string format_note(const std::string& note) {
    return note.empty() ? "" : ": " + note;
  }
};

}  // namespace

stored::AuditEntry describe_command(const Grid& grid, const OperatorCommand& command,
                                    GridTime now) {
  const Description description = std::visit(DescriptionVisitor{grid}, command.action);
  stored::AuditEntry entry;
  entry.set_request_id(command.request_id);
  entry.set_operator_name(command.operator_name);
  entry.set_operator_subject(command.operator_subject);
  entry.set_time_ns(to_nanoseconds(now));
  entry.set_issued_ns(to_nanoseconds(std::min(command.issue_time.value_or(now), now)));
  entry.set_kind(description.kind);
  entry.set_has_system_setting(description.has_system_setting);
  entry.mutable_lines()->Assign(description.lines.begin(), description.lines.end());
  entry.set_note(command.note);
  entry.set_description(description.text);
  for (const FeederId feeder : description.feeders) {
    if (to_index(feeder) < grid.feeders.size()) {
      entry.add_feeders(to_index(feeder));
    }
  }
  entry.set_command_hash(
      hash_content(fmt::format("{}\n{}", description.text, fmt::join(entry.feeders(), ","))));
  return entry;
}

}  // namespace zomara
