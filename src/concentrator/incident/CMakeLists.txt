zomara_add_library(incident PUBLIC zomara::trace)
