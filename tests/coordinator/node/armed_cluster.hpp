#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/node/test_cluster.hpp"

namespace zomara {

/// A fixture whose cluster has just sent its first table.
struct ArmedCluster : testing::Test, TestCluster {
  ArmedCluster() : TestCluster(make_small_grid(), {.backup_trip = false}) { run_until_table(); }

  /// Afterward the leader knows only what the store holds and what it hears from now on.
  void restart_all_nodes() {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      restart_node(index);
    }
  }

  void set_store_links(StoreLink link) {
    for (TestNode& node : nodes) {
      node.store_link = link;
    }
  }
};

}  // namespace zomara
