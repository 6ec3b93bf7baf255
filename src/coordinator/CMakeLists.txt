zomara_add_library(coordinator PUBLIC zomara::state zomara::switching
                   PRIVATE zomara::estimation zomara::inertia)
