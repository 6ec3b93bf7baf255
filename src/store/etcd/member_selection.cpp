#include "store/etcd/member_selection.hpp"

#include <algorithm>

#include "store/etcd/methods.hpp"

namespace zomara {

std::optional<std::uint32_t> select_member(const EtcdStatuses& statuses) {
  const auto get_priority = [&](std::uint32_t index) {
    return std::pair(statuses[index]->term(), is_leader(*statuses[index]));
  };
  std::optional<std::uint32_t> best;
  for (std::uint32_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index] && has_leader(*statuses[index]) &&
        (!best || get_priority(index) > get_priority(*best))) {
      best = index;
    }
  }
  return best;
}

std::optional<std::uint32_t> find_confirmed_leader(const EtcdStatuses& statuses) {
  const auto index = select_member(statuses);
  if (!index || !is_leader(*statuses[*index])) {
    return std::nullopt;
  }
  const std::size_t agreeing_count =
      std::count_if(statuses.begin(), statuses.end(), [&](const auto& status) {
        return status && status->leader_id() == statuses[*index]->leader_id();
      });
  return agreeing_count >= get_majority(statuses.size()) ? index : std::nullopt;
}

}  // namespace zomara
