zomara_add_library(runtime_coordinator PUBLIC zomara::runtime
                   PRIVATE zomara::api zomara::console zomara::coordinator zomara::etcd
                   zomara::http)
