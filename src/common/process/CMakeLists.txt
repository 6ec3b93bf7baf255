zomara_add_library(process PUBLIC zomara::core)
