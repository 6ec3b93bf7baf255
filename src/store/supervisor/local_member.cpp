#include "store/supervisor/local_member.hpp"

#include <sys/wait.h>

#include <spdlog/spdlog.h>

#include "common/runtime/daemon.hpp"

namespace zomara {
namespace {

constexpr Duration pause_timeout = 10s;
constexpr Duration slow_step_time = 3s;
constexpr Duration max_poll_period = 250ms;
constexpr std::int64_t min_defragmentation_bytes = 64 << 20;

}  // namespace

bool needs_defragmentation(const etcd::StatusResponse& status) {
  const bool may_end_alarm = has_space_alarm(status) &&
                             status.database_bytes() >= max_bytes_to_clear_alarm &&
                             status.database_bytes_in_use() < max_bytes_to_clear_alarm;
  return may_end_alarm || status.database_bytes() > std::max(min_defragmentation_bytes,
                                                             4 * status.database_bytes_in_use());
}

Duration get_poll_period(MonotonicTime start_time, Duration min_period) {
  return std::clamp<Duration>((std::chrono::steady_clock::now() - start_time) / 10, min_period,
                              max_poll_period);
}

LocalMember::LocalMember(const NodeConfig& node_config)
    : config(node_config),
      network(config),
      disk(config.data_directory),
      status_server(config),
      supervisors(config, StorePort::supervisor),
      remote_etcd(config, StorePort::membership),
      local_etcd(config, etcd_client_socket) {
  status_server.set_disk_state(disk.get_state());
}

void LocalMember::save_disk_state(const DiskState& state) {
  disk.set_state(state);
  status_server.set_disk_state(state);
}

void LocalMember::commit_replacement(const DiskState& state) {
  disk.commit_replacement(state);
  status_server.set_disk_state(state);
}

void LocalMember::start_etcd(const Arguments& identity_flags, const std::string& mode_flag) {
  etcd_process.reset();
  checked_revision = 0;
  // etcd replaces a stale peer socket, but not a stale client socket.
  std::filesystem::remove(etcd_client_socket);
  etcd_process.emplace(make_etcd_command(config, identity_flags, mode_flag),
                       SpawnOptions{.leads_process_group = false});
}

void LocalMember::sleep_while_running(Duration duration) const {
  if (wait_for_stop(duration)) {
    throw MemberRestart("received a stop signal");
  }
  if (const auto exit_status = etcd_process ? etcd_process->poll_exit_status() : std::nullopt) {
    const std::string message = fmt::format("etcd exited with status {}", *exit_status);
    // Go turns a fault of its own, such as one in a damaged page, into exit status 2.
    if (*exit_status > 128) {
      throw MemberInterruption(message);
    }
    throw MemberRestart(message);
  }
}

void LocalMember::wait_until(std::string_view goal, Duration timeout,
                             const std::function<bool()>& is_done) const {
  const auto start_time = std::chrono::steady_clock::now();
  while (!is_done()) {
    if (std::chrono::steady_clock::now() > start_time + timeout) {
      throw MemberInterruption(fmt::format("{} took over {} s", goal, to_seconds(timeout)));
    }
    sleep_while_running(get_poll_period(start_time, 10ms));
  }
  if (const Duration time = std::chrono::steady_clock::now() - start_time; time > slow_step_time) {
    spdlog::warn("{} took {:.1f} s", goal, to_seconds(time));
  }
}

etcd::StatusResponse LocalMember::query_etcd_status() {
  const auto status =
      local_etcd.call_target(0, etcd::status_method, {}, member_status_timeout).response;
  etcd_term = status ? status->term() : etcd_term;
  return status.value_or(etcd::StatusResponse());
}

void LocalMember::clear_space_alarm(const etcd::StatusResponse& status) {
  etcd::AlarmRequest request;
  request.set_alarm(etcd::NOSPACE);
  const auto send_request = [&] {
    return local_etcd.call_target(0, etcd::alarm_method, request, member_status_timeout)
        .response.value_or(etcd::AlarmResponse());
  };
  const etcd::AlarmResponse active = send_request();
  request.set_action(etcd::AlarmRequest::DEACTIVATE);
  for (const etcd::AlarmResponse::Alarm& alarm : active.alarms()) {
    request.set_member_id(alarm.member_id());
    send_request();
  }
  spdlog::warn("clearing etcd's NOSPACE alarm: the database has {} bytes", status.database_bytes());
}

ClusterView LocalMember::query_supervisors() {
  ClusterView view{
      .members = supervisors.call_all_targets(member_status_method, {}, member_status_timeout),
      .founding_id = draw_random_id()};
  const MemberQuery declaration = status_server.get_declaration();
  view.lost_members = {declaration.lost_members().begin(), declaration.lost_members().end()};
  view.accepts_data_loss = declaration.accepts_data_loss();
  return omit_starting_lost_members(std::move(view));
}

StoreContent LocalMember::verify_content(
    const std::function<void(const ContentPage&)>& visit_page) {
  std::int64_t revision = INT64_MAX;
  StoreContent content = read_content({&local_etcd}, [&](const ContentPage& page) {
    revision = std::min(revision, page.revision);
    if (visit_page) {
      visit_page(page);
    }
  });
  ChecksumReport report = compare_checksums(content);
  for (const std::string& key : report.unchecked_keys) {
    revision = std::min(revision, content.at(key).mod_revision - 1);
    if (content.at(key).mod_revision <= checked_revision) {
      report.damaged_key = key;
    }
  }
  if (report.damaged_key) {
    throw DamagedData(fmt::format("{} is damaged on this member's disk", *report.damaged_key));
  }
  has_unchecked_values = !report.unchecked_keys.empty();
  checked_revision = revision;
  return content;
}

void LocalMember::verify_database(const std::filesystem::path& directory) const {
  const auto is_paused = [&] {
    siginfo_t state{};
    return ::waitid(P_PID, etcd_process->get_pid(), &state, WSTOPPED | WNOHANG | WNOWAIT) == 0 &&
           state.si_pid != 0;
  };
  wait_until("pausing etcd", pause_timeout, [&] {
    etcd_process->signal_group(SIGSTOP);
    return is_paused();
  });
  try {
    read_database(get_database_path(directory));
  } catch (const DamagedData&) {
    if (!is_paused()) {
      throw MemberInterruption("etcd was resumed while its database was read");
    }
    throw;
  }
  etcd_process->signal_group(SIGCONT);
}

}  // namespace zomara
