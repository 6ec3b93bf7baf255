zomara_add_library(relay PUBLIC zomara::relay_log zomara::decision)
