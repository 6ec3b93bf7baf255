#pragma once

#include <map>
#include <string>

#include "store/interface/transaction.hpp"

namespace zomara {

/// The store's data model without replication, for virtual time and tests.
class MemoryStore {
 public:
  using Entries = std::map<std::string, std::string>;

  /// Throws `std::invalid_argument`, and changes nothing, if etcd would reject `request`.
  StoreResponse apply_request(const StoreRequest& request);

  const Entries& get_entries() const { return entries_; }

  /// Returns the total size of all keys and values.
  std::size_t get_size_bytes() const;

 private:
  Entries entries_;
};

}  // namespace zomara
