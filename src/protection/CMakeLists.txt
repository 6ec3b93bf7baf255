zomara_add_library(protection PUBLIC zomara::estimation zomara::protocol)
