zomara_add_library(facts PUBLIC zomara::signatures)
