#pragma once

#include <gmock/gmock.h>
#include <boost/algorithm/string/replace.hpp>

#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "ops/import/grid_import.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {

/// tests/data/psse has one 50 MVA case in versions 33, 34 and 35, and its DYR file.
class PsseImport : public testing::Test {
 protected:
  static std::string read_sample(const std::string& name) {
    return read_file(std::filesystem::path(ZOMARA_SOURCE_DIRECTORY) / "tests/data/psse" / name);
  }

  static void replace_text(std::string& text, std::string_view old_text,
                           std::string_view new_text) {
    ASSERT_THAT(text, testing::HasSubstr(std::string(old_text)));
    boost::replace_all(text, old_text, new_text);
  }

  Grid import_case() {
    remove_all(directory / "grid");
    write_file(directory / "case.raw", raw);
    write_file(directory / "case.dyr", dyr);
    notes = import_psse(directory / "case.raw", directory / "case.dyr", directory / "grid", options)
                .notes;
    return load_grid(directory / "grid");
  }

  std::string read_grid_files() const {
    std::string text;
    for (const char* name : {"substations", "lines", "units", "feeders", "dispatch"}) {
      text += read_file(directory / "grid" / (std::string(name) + ".csv"));
    }
    return text;
  }

  static double sum_load_mw(const Grid& grid, std::string_view bus_name) {
    double load_mw = 0;
    for (const Feeder& feeder : grid.feeders) {
      load_mw += grid[feeder.bus].name == bus_name ? feeder.peak_mw : 0;
    }
    return load_mw;
  }

  TemporaryDirectory directory;
  std::string raw = read_sample("island-33.raw");
  std::string dyr = read_sample("island.dyr");
  ImportOptions options;
  std::string notes;
};

}  // namespace zomara
