#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace zomara {

/// A relay's disk is a small key-value store, read once at start. Keys are ASCII; values are bytes.
using DiskContents = std::map<std::string, std::string>;

struct DiskChange {
  std::string key;
  std::optional<std::string> value;  ///< Empty deletes the key.
};

/// Changes that the driver applies in order and atomically, then syncs.
using DiskWrite = std::vector<DiskChange>;

inline void apply_write(const DiskWrite& write, DiskContents& contents) {
  for (const DiskChange& change : write) {
    if (change.value) {
      contents[change.key] = *change.value;
    } else {
      contents.erase(change.key);
    }
  }
}

}  // namespace zomara
