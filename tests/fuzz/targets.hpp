#pragma once

#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace zomara {

/// A finding is a crash, a sanitizer report, a hang or an exception that leaves `run_input`.
struct FuzzTarget {
  std::string name;
  /// Returns true if the input passed the outermost parser.
  bool (*run_input)(std::string_view input);
  std::vector<std::string> (*make_seeds)();
};

std::vector<FuzzTarget> list_parser_targets();
std::vector<FuzzTarget> list_node_targets();
FuzzTarget make_iec104_target();
std::vector<FuzzTarget> list_goose_targets();

inline std::vector<FuzzTarget> list_fuzz_targets() {
  std::vector<FuzzTarget> targets = list_parser_targets();
  for (const auto& others : {list_node_targets(), list_goose_targets()}) {
    targets.insert(targets.end(), others.begin(), others.end());
  }
  targets.push_back(make_iec104_target());
  return targets;
}

inline void check_property(bool holds, const char* description) {
  if (!holds) {
    throw std::logic_error(description);
  }
}

}  // namespace zomara
