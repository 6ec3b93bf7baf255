zomara_add_library(supervisor PUBLIC zomara::config zomara::process zomara::runtime
                   PRIVATE zomara::bus zomara::etcd)
