zomara_add_library(decision PUBLIC zomara::trace zomara::supervision PRIVATE zomara::local)
