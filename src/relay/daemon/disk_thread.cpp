#include "relay/daemon/disk_thread.hpp"

#include <fstream>

#include <spdlog/spdlog.h>

#include "common/input/files.hpp"
#include "common/transport/scheduling.hpp"
#include "relay/log/disk_writer.hpp"
#include "relay/node/operator_block.hpp"

namespace zomara {

DiskThread::DiskThread(const std::filesystem::path& data_directory,
                       std::function<void()> notify_completion)
    : path_(data_directory / relay_database_name),
      block_path_(path_.parent_path().string() + ".block"),
      notify_completion_(std::move(notify_completion)) {}

void DiskThread::start_read() {
  const auto promise = std::make_shared<std::promise<ReadResult>>();
  contents_ = promise->get_future();
  worker_.post_task([this, promise] {
    std::error_code error;
    const bool is_read = std::filesystem::exists(path_, error)
                             ? access_database([&](RelayDatabase& database) {
                                 confirmed_contents_ = database.read_contents();
                               })
                             : !error;
    ReadResult result{is_read ? confirmed_contents_ : DiskContents(), is_read};
    merge_block_copy(result.contents);
    promise->set_value(std::move(result));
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
  ReadResult result = contents_.get();
  if (!result.has_database) {
    start_read();
  }
  return result.has_database || !result.contents.empty() ? std::optional(std::move(result.contents))
                                                         : std::nullopt;
}

void DiskThread::merge_block_copy(DiskContents& contents) const {
  std::int64_t expiry_ns = 0;
  std::ifstream(block_path_) >> expiry_ns;
  if (expiry_ns > read_integer(contents, OperatorBlock::disk_key)) {
    contents[OperatorBlock::disk_key] = std::to_string(expiry_ns);
    contents.try_emplace(disk_format_key, std::to_string(disk_format_version));
  }
}

void DiskThread::save_block_copy(const DiskWrite& write) {
  DiskContents changes;
  apply_write(write, changes);
  try {
    if (changes.contains(OperatorBlock::disk_key)) {
      std::filesystem::create_directories(block_path_.parent_path());
      write_durable_file(block_path_, changes.at(OperatorBlock::disk_key));
    }
  } catch (const std::runtime_error& error) {
    log_failure(error.what());
  }
}

void DiskThread::start_write(DiskWrite write) {
  worker_.post_task([this, write = std::move(write)] {
    save_block_copy(write);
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
