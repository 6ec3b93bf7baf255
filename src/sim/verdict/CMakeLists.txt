zomara_add_library(verdict PUBLIC zomara::record zomara::scenario)
