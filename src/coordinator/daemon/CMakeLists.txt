zomara_add_library(coordinator_daemon PUBLIC zomara::http zomara::runtime
                   PRIVATE zomara::api zomara::console zomara::coordinator zomara::etcd
                           zomara::iec104 zomara::oidc zomara::webhook)
