zomara_add_library(relay_log PUBLIC zomara::decision)
