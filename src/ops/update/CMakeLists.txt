zomara_add_library(update PUBLIC zomara::config zomara::runtime
                   PRIVATE zomara::bus zomara::etcd zomara::supervisor spdlog::spdlog)
