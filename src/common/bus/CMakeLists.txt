zomara_add_library(bus PUBLIC zomara::transport)
