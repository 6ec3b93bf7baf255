zomara_add_test(webhook zomara::webhook zomara::curl zomara::input nlohmann_json::nlohmann_json)
target_sources(webhook_test PRIVATE ../node/test_cluster.cpp)
