#include <cstdlib>
#include <filesystem>

#include <fmt/core.h>

#include "common/input/files.hpp"
#include "fuzz/targets.hpp"

namespace {

bool (*run_input)(std::string_view) = nullptr;

}  // namespace

// Selects $ZOMARA_FUZZ_TARGET, or lists the targets if it is unset. If the last argument is a
// corpus directory, the seeds are written there. NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  const std::filesystem::path corpus_directory = (*argv)[*argc - 1];
  const char* name = std::getenv("ZOMARA_FUZZ_TARGET");
  for (const zomara::FuzzTarget& target : zomara::list_fuzz_targets()) {
    if (name == nullptr) {
      fmt::print("{}\n", target.name);
    } else if (target.name == name) {
      run_input = target.run_input;
      const std::vector<std::string> seeds = target.make_seeds();
      for (std::size_t index = 0; index < seeds.size() && is_directory(corpus_directory); ++index) {
        zomara::write_file(corpus_directory / fmt::format("seed-{}", index), seeds[index]);
      }
      return 0;
    }
  }
  if (name != nullptr) {
    fmt::print(stderr, "ZOMARA_FUZZ_TARGET names no target: \"{}\"\n", name);
  }
  std::exit(name == nullptr ? 0 : 2);
}

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  run_input({data, size});
  return 0;
}
