zomara_add_library(update PUBLIC zomara::config zomara::runtime zomara::store
                   PRIVATE zomara::bus zomara::deployment zomara::etcd zomara::state
                           zomara::supervisor spdlog::spdlog)
