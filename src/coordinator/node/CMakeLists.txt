zomara_add_library(coordinator PUBLIC zomara::tables
                   PRIVATE zomara::estimation zomara::inertia)
