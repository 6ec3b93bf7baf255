#pragma once

#include <functional>

#include "store/etcd/rpc_client.hpp"
#include "store/supervisor/store_content.hpp"

namespace zomara {

/// A running etcd, which may be a learner.
struct EtcdTarget {
  RpcClient* client = nullptr;
  std::size_t index = 0;
};

/// The data keys in [begin, end) and their checksums, at one revision.
struct ContentPage {
  std::string begin;
  std::string end;
  std::int64_t revision = 0;
  StoreContent content;
};

/// Reads the local copy of `target`, page by page. Throws `InputError` if etcd does not answer.
StoreContent read_content(EtcdTarget target,
                          const std::function<void(const ContentPage&)>& visit_page = nullptr);

/// Reads the keys of `page` at its revision from another copy, which may lag briefly.
StoreContent reread_page(EtcdTarget target, const ContentPage& page);

/// Returns a key in the local copy of etcd `target` that is damaged or missing.
inline std::optional<std::string> find_damaged_key(RpcClient& client, std::size_t target) {
  return compare_checksums(read_content({&client, target})).damaged_key;
}

/// Stores the checksum of each of `keys` on whose value a majority of `member_count` `copies`
/// agree. If a copy differs, every member then verifies its data.
void store_agreed_checksums(EtcdTarget leader, const std::vector<std::string>& keys,
                            const std::vector<StoreContent>& copies, std::size_t member_count);

}  // namespace zomara
