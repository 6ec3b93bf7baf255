zomara_add_library(failover PUBLIC zomara::core)
