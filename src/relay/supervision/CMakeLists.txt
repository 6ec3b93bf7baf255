zomara_add_library(supervision PUBLIC zomara::core)
