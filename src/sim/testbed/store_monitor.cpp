#include "sim/testbed/store_monitor.hpp"

#include "store/etcd/client.hpp"

namespace zomara {

StoreMonitor::StoreMonitor(const NodeConfig& config)
    : thread_([this, client = std::make_unique<EtcdClient>(config),
               member_count = config.server_counts.store_count](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          leader_index_ = client->find_leader_index();
          has_formed_ = has_formed_ || client->count_serving_members() == member_count;
          std::this_thread::sleep_for(100ms);
        }
      }) {}

}  // namespace zomara
