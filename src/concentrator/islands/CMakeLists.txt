zomara_add_library(islands PUBLIC zomara::deficit)
