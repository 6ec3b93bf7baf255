#pragma once

#include <fmt/core.h>

#include "sim/verdict/record_index.hpp"
#include "sim/verdict/verdict.hpp"

namespace zomara {

/// Collects the violations of one promise.
class ViolationList {
 public:
  ViolationList(Promise promise, std::vector<Violation>& violations)
      : promise_(promise), violations_(violations) {}

  template <typename... Arguments>
  void add_violation(std::string_view kind, fmt::format_string<Arguments...> format,
                     Arguments&&... arguments) {
    add_sized_violation(kind, 1, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void add_sized_violation(std::string_view kind, double size, std::string message) {
    violations_.push_back({promise_, std::string(kind), std::move(message), incident_index_, size});
  }

  /// Later violations belong to this incident.
  void set_incident_index(std::size_t index) { incident_index_ = index; }

 private:
  Promise promise_;
  std::vector<Violation>& violations_;
  std::optional<std::size_t> incident_index_;
};

// One for each `Promise`, each in its own file.
void check_injection(const RecordIndex& run, ViolationList& violations);
void check_shed(const RecordIndex& run, ViolationList& violations);
void check_fresh_table(const RecordIndex& run, ViolationList& violations);
void check_order(const RecordIndex& run, ViolationList& violations);
void check_log(const RecordIndex& run, ViolationList& violations);
void check_views(const RecordIndex& run, ViolationList& violations);
void check_restore(const RecordIndex& run, ViolationList& violations);
void check_no_round_trip(const RecordIndex& run, ViolationList& violations);

/// The part of `check_restore` that judges each `no_headroom` refusal and the amount restored.
void check_headroom(const RecordIndex& run, const std::vector<CommandRow>& requests,
                    ViolationList& violations);

/// The part of `check_shed` that finds a command to a unit with no cause.
void check_unit_commands(const RecordIndex& run, ViolationList& violations);

/// The part of `check_order` that puts working batteries before rank 1.
void check_batteries_first(const RecordIndex& run, ViolationList& violations);

IncidentSummary summarize_incident(const RecordIndex& run, const RecordedIncident& incident);

}  // namespace zomara
