#include "relay/daemon/disk_thread.hpp"

#include <spdlog/spdlog.h>

#include "common/transport/scheduling.hpp"
#include "relay/log/disk_writer.hpp"

namespace zomara {

DiskThread::DiskThread(const std::filesystem::path& data_directory,
                       std::function<void()> notify_completion)
    : path_(data_directory / relay_database_name),
      notify_completion_(std::move(notify_completion)) {}

void DiskThread::start_read() {
  const auto promise = std::make_shared<std::promise<std::optional<DiskContents>>>();
  contents_ = promise->get_future();
  worker_.post_task([this, promise] {
    std::error_code error;
    const bool is_read = std::filesystem::exists(path_, error)
                             ? access_database([&](RelayDatabase& database) {
                                 confirmed_contents_ = database.read_contents();
                               })
                             : !error;
    promise->set_value(is_read ? std::optional(confirmed_contents_) : std::nullopt);
    set_thread_priority(ThreadPriority::background);
    // Creating or rewriting the file takes several syncs, for which the start does not wait.
    access_database(&RelayDatabase::rewrite_inherited_log);
  });
}

DiskContents DiskThread::load_contents(Duration timeout) {
  start_read();
  if (contents_.wait_for(timeout) != std::future_status::ready) {
    spdlog::error("{}: not read within {} s; protection starts without it", path_.string(),
                  to_seconds(timeout));
    return {};
  }
  return poll_late_contents().value_or(DiskContents());
}

std::optional<DiskContents> DiskThread::poll_late_contents() {
  if (!contents_.valid() || contents_.wait_for(0s) != std::future_status::ready) {
    return std::nullopt;
  }
  std::optional<DiskContents> contents = contents_.get();
  if (!contents) {
    start_read();
  }
  return contents;
}

void DiskThread::start_write(DiskWrite write) {
  worker_.post_task([this, write = std::move(write)] {
    const bool is_durable =
        access_database([&](RelayDatabase& database) { database.write_changes(write); });
    if (is_durable) {
      apply_write(write, confirmed_contents_);
      previous_failure_.clear();
    }
    completion_ = is_durable ? Completion::durable : Completion::failed;
    notify_completion_();
  });
}

std::optional<bool> DiskThread::take_completion() {
  if (completion_ == Completion::none) {
    return std::nullopt;
  }
  return completion_.exchange(Completion::none) == Completion::durable;
}

bool DiskThread::access_database(const std::function<void(RelayDatabase&)>& operation) {
  try {
    if (!database_) {
      open_database();
    }
    operation(*database_);
    return true;
  } catch (const CorruptDatabaseError& error) {
    log_failure(fmt::format("{}; renaming it to {}.corrupt", error.what(), relay_database_name));
    database_.reset();
    quarantine_files();
  } catch (const std::runtime_error& error) {
    log_failure(error.what());
    database_.reset();
  }
  return false;
}

void DiskThread::open_database() {
  std::filesystem::create_directories(path_.parent_path());
  database_.emplace(path_);
  check_disk_format(database_->read_contents());
  if (needs_rewrite_) {
    DiskWrite write;
    for (const auto& [key, value] : confirmed_contents_) {
      write.push_back({key, value});
    }
    database_->write_changes(write);
    needs_rewrite_ = false;
  }
}

void DiskThread::quarantine_files() {
  for (const std::string suffix : {"-wal", ""}) {
    std::error_code ignored_error;  // The next access finds the damage again.
    std::filesystem::rename(path_.string() + suffix, path_.string() + ".corrupt" + suffix,
                            ignored_error);
  }
  needs_rewrite_ = true;
}

void DiskThread::log_failure(const std::string& cause) {
  if (std::exchange(previous_failure_, cause) != cause) {
    spdlog::error("{}: {}; protection continues", path_.string(), cause);
  }
}

}  // namespace zomara
