zomara_add_library(bound PUBLIC zomara::signatures)
