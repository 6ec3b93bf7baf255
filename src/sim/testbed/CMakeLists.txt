zomara_add_library(testbed PUBLIC zomara::config zomara::control
                   PRIVATE zomara::bus zomara::deployment zomara::etcd zomara::simulator
                           zomara::transport)
