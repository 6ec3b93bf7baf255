#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <future>
#include <optional>
#include <string>

#include "common/core/time.hpp"
#include "common/runtime/worker_thread.hpp"
#include "relay/daemon/database.hpp"

namespace zomara {

inline constexpr const char* relay_database_name = "relay.sqlite";

/// Does all of a relay's disk I/O on its own thread, so no state of the disk delays protection. A
/// corrupt file is renamed and replaced. A file of an unknown version is left as it is, and every
/// write then fails, which raises the relay's disk alarm.
class DiskThread {
 public:
  /// `notify_completion` runs on the disk thread after each write.
  DiskThread(const std::filesystem::path& data_directory, std::function<void()> notify_completion);

  /// Call once, first. If the disk cannot be read within `timeout`, the result is empty: the relay
  /// then recovers its openings from the breakers' counters, as after losing its disk.
  DiskContents load_contents(Duration timeout);

  /// If `load_contents` could not read the disk, returns its contents once a later attempt has. A
  /// call that finds a failed attempt starts the next, and returns at most the copy of the block.
  std::optional<DiskContents> poll_late_contents();

  void start_write(DiskWrite write);

  /// Returns whether the write is durable, once, after it has finished.
  std::optional<bool> take_completion();

 private:
  enum class Completion : std::uint8_t { none, durable, failed };

  struct ReadResult {
    DiskContents contents;
    bool has_database = false;
  };

  void start_read();
  /// Adds the block in `block_path_` to `contents`, unless they have a longer one.
  void merge_block_copy(DiskContents& contents) const;
  /// A failure is only logged, because `write` can hold openings, which need only the database.
  void save_block_copy(const DiskWrite& write);
  /// Opens the database if needed and calls `operation`. Returns false after any failure.
  bool access_database(const std::function<void(RelayDatabase&)>& operation);
  void open_database();
  void quarantine_files();
  void log_failure(const std::string& cause);

  std::filesystem::path path_;
  /// A copy of the operator's block outside the data directory, which outlasts its loss or damage.
  std::filesystem::path block_path_;
  std::function<void()> notify_completion_;
  std::atomic<Completion> completion_ = Completion::none;
  std::future<ReadResult> contents_;  ///< Valid until a read has succeeded.

  // Only the worker uses these.
  std::optional<RelayDatabase> database_;
  DiskContents confirmed_contents_;  ///< Rewritten into the replacement of a corrupt file.
  bool needs_rewrite_ = false;
  std::string previous_failure_;

  WorkerThread worker_;
};

}  // namespace zomara
