zomara_add_library(update PUBLIC zomara::config
                   PRIVATE zomara::bus zomara::etcd zomara::supervisor spdlog::spdlog)
