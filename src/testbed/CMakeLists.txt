zomara_add_library(testbed PUBLIC zomara::config zomara::control
                   PRIVATE zomara::deployment zomara::etcd zomara::runtime)
