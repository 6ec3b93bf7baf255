zomara_add_test(exploration zomara::coordinator zomara::relay)
target_sources(exploration_test PRIVATE ../node/test_cluster.cpp)
