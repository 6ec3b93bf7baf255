#pragma once

#include <sys/wait.h>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/input/files.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {

/// Runs `zomara` in `directory`, and returns its standard output and standard error.
inline std::string run_program(const TemporaryDirectory& directory, const std::string& arguments,
                               int expected_exit_code, const std::string& environment = "") {
  const std::string command =
      fmt::format("cd '{}' && TZ=UTC {} '{}/zomara' > output 2>&1 {}",
                  directory.get_path().string(), environment, ZOMARA_BINARY_DIRECTORY, arguments);
  const int status = std::system(command.c_str());
  std::string output = read_file(directory / "output");
  EXPECT_EQ(WEXITSTATUS(status), expected_exit_code) << arguments << '\n' << output;
  return output;
}

}  // namespace zomara
