zomara_add_library(tables PUBLIC zomara::state zomara::switching )
