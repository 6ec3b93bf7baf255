#include "store/supervisor/etcd_command.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <sstream>
#include <utility>

#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/input/files.hpp"
#include "common/process/child_process.hpp"
#include "store/etcd/rpc_client.hpp"
#include "store/supervisor/member_network.hpp"

namespace zomara {
namespace {

using Clock = std::chrono::steady_clock;

std::filesystem::path find_program(const std::string& program, const std::string& package) {
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path == nullptr ? "/usr/bin" : search_path);
  for (std::string directory; std::getline(directories, directory, ':');) {
    auto path = std::filesystem::path(directory) / program;
    if (::access(path.c_str(), X_OK) == 0) {
      return path;
    }
  }
  throw InputError("{} is not in PATH; install the package {}", program, package);
}

/// `prefix` is empty for client traffic and "peer-" for peer traffic.
Arguments make_tls_flags(const std::string& prefix, const TlsFiles& tls) {
  return {fmt::format("--{}client-cert-auth", prefix),
          fmt::format("--{}trusted-ca-file={}", prefix, tls.authority.string()),
          fmt::format("--{}cert-file={}", prefix, tls.certificate.string()),
          fmt::format("--{}key-file={}", prefix, tls.private_key.string())};
}

Arguments make_network_flags(const Peer& self) {
  return {fmt::format("--listen-client-urls=unixs://{}", etcd_client_socket),
          "--listen-peer-urls=https://" + to_string(get_local_peer_endpoint(self)),
          "--advertise-client-urls=https://" +
              to_string(self.get_endpoint(to_index(StorePort::client))),
          // A forwarded connection's source address is not that of the peer's certificate.
          "--experimental-peer-skip-client-san-verification", "--enable-grpc-gateway=false",
          "--grpc-keepalive-min-time=500ms"};
}

Arguments make_tuning_flags() {
  return {"--heartbeat-interval=100", "--election-timeout=500", "--pre-vote",
          // The check refuses membership changes for 5 s after any member connects.
          "--strict-reconfig-check=false",
          // The checksums of a transaction come on top of its limits.
          "--max-txn-ops=256", "--max-request-bytes=4194304",
          // No one reads old revisions, and the log is kept in memory until a snapshot.
          "--auto-compaction-mode=periodic", "--auto-compaction-retention=10s",
          "--snapshot-count=1000", "--max-snapshots=2", "--max-wals=2", "--logger=zap",
          "--log-level=error"};
}

}  // namespace

std::string get_peer_url(std::size_t member_index) {
  return "unixs://" + get_member_socket(member_index);
}

Arguments make_clean_command(const std::string& program, const std::string& package,
                             std::initializer_list<Arguments> argument_groups) {
  Arguments command{"/usr/bin/env", "-i", "GOMAXPROCS=1"};
#ifdef __aarch64__
  command.emplace_back("ETCD_UNSUPPORTED_ARCH=arm64");
#endif
  command.push_back(find_program(program, package));
  for (const Arguments& group : argument_groups) {
    command.insert(command.end(), group.begin(), group.end());
  }
  return command;
}

std::string run_command(const Arguments& command, std::string_view description,
                        const std::optional<ProgressFile>& progress) {
  const FileDescriptor output(::memfd_create("output", MFD_CLOEXEC));
  const ChildProcess process(command, {.output_descriptor = output.get()});
  const auto deadline = Clock::now() + 10min;
  std::uintmax_t previous_size = 0;
  while (!process.wait_for_exit(progress ? Clock::now() + progress->timeout : deadline) &&
         progress) {
    std::error_code error;
    const std::uintmax_t size = std::filesystem::file_size(progress->path, error);
    if (error || std::exchange(previous_size, size) == size) {
      throw InputError("{} wrote nothing for {:g} s", description, to_seconds(progress->timeout));
    }
  }
  std::string text = read_file(fmt::format("/proc/self/fd/{}", output.get()));
  if (process.poll_exit_status() != 0) {
    throw InputError("{} failed:\n{}", description, text);
  }
  return text;
}

void check_etcd_version(const std::string& version_output) {
  const auto is_release = [&](std::string_view series, long min_patch) {
    const std::string prefix = fmt::format("etcd Version: {}.", series);
    const std::size_t offset = version_output.find(prefix);
    return offset != std::string::npos &&
           std::strtol(&version_output[offset + prefix.size()], nullptr, 10) >= min_patch;
  };
  if (!is_release("3.4", 23) && !is_release("3.5", 16)) {
    throw InputError("etcd must be 3.4 from 3.4.23 or 3.5 from 3.5.16, got \"{}\"",
                     version_output.substr(0, version_output.find('\n')));
  }
}

void check_installed_etcd() {
  check_etcd_version(
      run_command(make_clean_command("etcd", "etcd-server", {{"--version"}}), "etcd --version"));
}

Arguments make_identity_flags(std::uint32_t member_index, const std::filesystem::path& directory,
                              const etcd::MemberListResponse& members) {
  const std::string name = fmt::format("store-{}", member_index);
  const std::string url = get_peer_url(member_index);
  std::string cluster = name + '=' + url;
  for (const etcd::Member& member : members.members()) {
    if (member.peer_urls(0) != url) {
      cluster += fmt::format(",{:x}={}", member.id(), member.peer_urls(0));
    }
  }
  return {"--name=" + name, "--data-dir=" + directory.string(),
          "--initial-advertise-peer-urls=" + url, "--initial-cluster=" + cluster};
}

Arguments make_etcd_command(const NodeConfig& config, const Arguments& identity_flags,
                            const std::string& mode_flag) {
  const TlsFiles& tls = get_required_tls(config);
  return make_clean_command(
      "etcd", "etcd-server",
      {identity_flags, Arguments{mode_flag}, make_network_flags(config.self),
       make_tls_flags("", tls), make_tls_flags("peer-", tls), make_tuning_flags()});
}

}  // namespace zomara
