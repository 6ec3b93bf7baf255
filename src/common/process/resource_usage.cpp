#include "common/process/resource_usage.hpp"

#include <ctime>
#include <filesystem>
#include <fstream>

#include <fmt/core.h>

namespace zomara {
namespace {

double read_cpu_s(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) == 0) {
    ::clock_gettime(clock, &time);
  }
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

double read_proportional_memory_mb(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/smaps_rollup", pid));
  std::string word;
  while (file >> word && word != "Pss:") {
  }
  double size_kib = 0;
  file >> size_kib;
  return size_kib * 1024 / 1e6;
}

}  // namespace

ResourceUsage read_resource_usage(pid_t pid, bool includes_memory) {
  ResourceUsage usage{read_cpu_s(pid), includes_memory ? read_proportional_memory_mb(pid) : 0};
  std::error_code error;
  for (const auto& thread :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    std::ifstream children(thread.path() / "children");
    for (pid_t child_pid = 0; children >> child_pid;) {
      usage += read_resource_usage(child_pid, includes_memory);
    }
  }
  return usage;
}

double read_sent_byte_count() {
  double total = 0;
  std::error_code error;
  for (const auto& interface : std::filesystem::directory_iterator("/sys/class/net", error)) {
    double byte_count = 0;
    std::ifstream(interface.path() / "statistics/tx_bytes") >> byte_count;
    total += byte_count;
  }
  return total;
}

}  // namespace zomara
