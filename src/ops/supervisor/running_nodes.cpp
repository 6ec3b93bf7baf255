#include "ops/supervisor/running_nodes.hpp"

#include <unistd.h>

#include <climits>
#include <fstream>

namespace zomara {

namespace fs = std::filesystem;

std::map<fs::path, RunningNode> list_running_nodes(const HostConfig& host) {
  const fs::path node_directory = host.get_node_file({}).parent_path();
  std::map<fs::path, RunningNode> nodes;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    std::error_code error;  // A process can exit at any time.
    const std::string program = fs::read_symlink(entry.path() / "exe", error).filename();
    if (!program.starts_with("zomara-") || entry.is_symlink(error)) {
      continue;
    }
    const pid_t pid = std::stoi(entry.path().filename());
    std::ifstream command_line(entry.path() / "cmdline");
    std::string argument;
    std::getline(command_line.ignore(PATH_MAX, '\0'), argument, '\0');
    const fs::path node_file = argument;
    // In a container, the same path is another directory.
    const fs::path directory = entry.path() / "root" / node_file.parent_path().relative_path();
    // A node leads its group. Its child has the same command line until it calls exec.
    if (::getpgid(pid) == pid && fs::equivalent(directory, node_directory, error)) {
      nodes[node_file.filename()] = {pid, program.ends_with(" (deleted)")};
    }
  }
  return nodes;
}

}  // namespace zomara
