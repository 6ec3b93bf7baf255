#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <vector>

#include <sqlite3.h>

#include "common/input/files.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {

/// SQLite's default file system while it exists. It copies the written bytes at each sync, so
/// `synced_directory` holds what a power loss would leave. It can also be full or stalled, or fail
/// a sync as Linux does: the bytes stay readable, and no later sync writes them.
class FaultyDisk {
 public:
  FaultyDisk() : real_system_(sqlite3_vfs_find(nullptr)), system_(*real_system_) {
    instance = this;
    system_.zName = "faulty";
    system_.xOpen = open_file;
    system_.xDelete = delete_file;
    sqlite3_vfs_register(&system_, 1);
  }
  FaultyDisk(const FaultyDisk&) = delete;
  FaultyDisk& operator=(const FaultyDisk&) = delete;
  ~FaultyDisk() { sqlite3_vfs_unregister(&system_); }

  void set_stalled(bool is_stalled) {
    is_stalled_ = is_stalled;
    is_stalled_.notify_all();
  }

  TemporaryDirectory synced_directory;
  std::atomic<bool> is_full = false;
  std::atomic<int> syncs_until_failure = -1;

 private:
  static int open_file(sqlite3_vfs* /*system*/, const char* name, sqlite3_file* file, int flags,
                       int* output_flags) {
    instance->is_stalled_.wait(true);
    sqlite3_vfs* real_system = instance->real_system_;
    const int status = real_system->xOpen(real_system, name, file, flags, output_flags);
    if (status == SQLITE_OK) {
      OpenFile& entry = instance->files_[file] = {name, file->pMethods, *file->pMethods};
      entry.methods.xWrite = write_bytes;
      entry.methods.xSync = sync_file;
      file->pMethods = &entry.methods;
    }
    return status;
  }

  static int write_bytes(sqlite3_file* file, const void* bytes, int size, sqlite3_int64 offset) {
    instance->dirty_ranges_[instance->files_.at(file).path].emplace_back(offset, size);
    return instance->is_full
               ? SQLITE_FULL
               : instance->files_.at(file).real_methods->xWrite(file, bytes, size, offset);
  }

  static int sync_file(sqlite3_file* file, int /*flags*/) {
    instance->is_stalled_.wait(true);
    const std::filesystem::path& path = instance->files_.at(file).path;
    const auto ranges = std::exchange(instance->dirty_ranges_[path], {});
    if (instance->syncs_until_failure-- == 0) {
      return SQLITE_IOERR_FSYNC;
    }
    const std::filesystem::path synced_path = instance->synced_directory / path.filename();
    const std::string cached = read_file(path);
    std::string synced = exists(synced_path) ? read_file(synced_path) : "";
    synced.resize(cached.size());
    for (const auto& [offset, size] : ranges) {
      if (offset < cached.size()) {
        cached.copy(&synced[offset], size, offset);
      }
    }
    write_file(synced_path, synced);
    return SQLITE_OK;
  }

  static int delete_file(sqlite3_vfs* /*system*/, const char* name, int syncs_directory) {
    std::filesystem::remove(instance->synced_directory / std::filesystem::path(name).filename());
    return instance->real_system_->xDelete(instance->real_system_, name, syncs_directory);
  }

  struct OpenFile {
    std::filesystem::path path;
    const sqlite3_io_methods* real_methods;
    sqlite3_io_methods methods;
  };

  static inline FaultyDisk* instance = nullptr;
  sqlite3_vfs* real_system_;
  sqlite3_vfs system_;
  std::map<sqlite3_file*, OpenFile> files_;
  std::map<std::filesystem::path, std::vector<std::pair<std::size_t, std::size_t>>> dirty_ranges_;
  std::atomic<bool> is_stalled_ = false;
};

}  // namespace zomara
