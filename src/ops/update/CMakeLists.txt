zomara_add_library(update PUBLIC zomara::config PRIVATE zomara::bus zomara::etcd spdlog::spdlog)
