#include "sim/sweep/external_checker.hpp"

#include <fmt/core.h>
#include <fmt/os.h>

#include "common/process/child_process.hpp"
#include "sim/record/record_writer.hpp"

namespace zomara {
namespace {

constexpr Duration checker_timeout = 600s;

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
  if (status == expected_status) {
    remove_all(directory);
    return;
  }
  result.is_excluded = false;
  result.failures["checker_disagreement"] =
      fmt::format("expected exit status {} from the checker, got {}; see {}", expected_status,
                  status ? std::to_string(*status) : "a timeout", log_path);
}

}  // namespace zomara
