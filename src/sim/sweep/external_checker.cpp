#include "sim/sweep/external_checker.hpp"

#include <algorithm>

#include <fmt/core.h>
#include <fmt/os.h>

#include "common/input/files.hpp"
#include "common/process/child_process.hpp"
#include "sim/record/record_writer.hpp"

namespace zomara {
namespace {

constexpr Duration checker_timeout = 600s;

/// Returns the first promise for which `output` has a line that contradicts `verdict`.
std::optional<std::string_view> find_disputed_promise(const std::string& output,
                                                      const Verdict& verdict) {
  for (std::size_t index = 0; index < promise_names.size(); ++index) {
    const bool is_broken =
        std::ranges::count(verdict.violations, to_id<Promise>(index), &Violation::promise) > 0;
    if (output.find(fmt::format("{}: {}", promise_names.at(index),
                                is_broken ? "held" : "BROKEN")) != std::string::npos) {
      return promise_names.at(index);
    }
  }
  return std::nullopt;
}

}  // namespace

void compare_with_checker(const std::filesystem::path& program,
                          const std::filesystem::path& output_directory, const Scenario& scenario,
                          const RunRecord& record, ScenarioResult& result) {
  const std::filesystem::path directory =
      output_directory / "records" / fmt::format("{}-{}", result.profile, result.seed);
  prepare_record_directory(directory, scenario.text);
  write_record(directory, record, *scenario.grid);
  const std::string log_path = directory / "checker.log";
  const fmt::file log(log_path, fmt::file::WRONLY | fmt::file::CREATE | fmt::file::TRUNC);
  const ChildProcess checker({program, directory}, {.output_descriptor = log.descriptor()});
  checker.wait_for_exit(std::chrono::steady_clock::now() + checker_timeout);
  const std::optional<int> status = checker.poll_exit_status();
  const int expected_status = result.failures.empty() ? 0 : 1;
  const auto promise = find_disputed_promise(read_file(log_path), judge_run(scenario, record));
  if (status == expected_status && !promise) {
    remove_all(directory);
    return;
  }
  result.is_excluded = false;
  result.failures["checker_disagreement"] =
      promise
          ? fmt::format(R"(the checker judges promise "{}" differently; see {})", *promise,
                        log_path)
          : fmt::format("expected exit status {} from the checker, got {}; see {}", expected_status,
                        status ? std::to_string(*status) : "a timeout", log_path);
}

}  // namespace zomara
