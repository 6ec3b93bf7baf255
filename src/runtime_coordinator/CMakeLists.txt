zomara_add_library(runtime_coordinator PUBLIC zomara::http zomara::runtime
                   PRIVATE zomara::api zomara::console zomara::coordinator zomara::etcd)
