#include "sim/scenario/assignments.hpp"

#include <fmt/core.h>

#include "common/core/error.hpp"
#include "common/input/toml_table.hpp"

namespace zomara {

std::string format_assignments(const std::vector<std::string>& assignments) {
  std::string text;
  for (const std::string& assignment : assignments) {
    const std::size_t separator = assignment.find('=');
    if (separator == std::string::npos) {
      throw InputError("--set must be KEY=VALUE, got \"{}\"", assignment);
    }
    const std::string line =
        fmt::format("{}{}\n", assignment.find('.') < separator ? "" : "system.", assignment);
    // Parsing each line alone lets a syntax error name its key.
    TomlTable::parse(line, "--set " + assignment);
    text += line;
  }
  return text;
}

Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& assignments) {
  Scenario scenario = load_scenario(path);
  if (assignments.empty()) {
    return scenario;
  }
  const TomlTable changes = TomlTable::parse(format_assignments(assignments), "--set");
  try {
    return parse_scenario(TomlTable::parse(scenario.text, path.string()).format_with(changes),
                          path);
  } catch (const InputError& error) {
    // The user never saw the merged text, so its line number is dropped.
    const std::string_view message = error.what();
    throw InputError("bad --set{}", message.substr(message.find(':', path.string().size())));
  }
}

}  // namespace zomara
