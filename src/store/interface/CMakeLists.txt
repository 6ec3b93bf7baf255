zomara_add_library(store PUBLIC zomara::core)
