zomara_add_library(grid PUBLIC zomara::core zomara::protocol zomara::dynamics)
