zomara_add_library(meter PUBLIC zomara::protocol)
