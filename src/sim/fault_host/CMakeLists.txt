zomara_add_library(fault_host PUBLIC zomara::control zomara::supervisor PRIVATE zomara::deployment)
