zomara_add_library(baselines PUBLIC zomara::decision)
