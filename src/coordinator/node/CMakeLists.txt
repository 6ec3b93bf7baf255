zomara_add_library(coordinator PUBLIC zomara::tables
                   zomara::training zomara::inertia PRIVATE zomara::decision)
