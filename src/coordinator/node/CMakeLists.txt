zomara_add_library(coordinator PUBLIC zomara::tables
                   zomara::contingency zomara::inertia PRIVATE zomara::decision)
