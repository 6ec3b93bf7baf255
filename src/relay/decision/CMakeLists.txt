zomara_add_library(decision PUBLIC zomara::estimation zomara::supervision PRIVATE zomara::local)
