zomara_add_library(inertia PUBLIC zomara::protocol PRIVATE zomara::dynamics)
