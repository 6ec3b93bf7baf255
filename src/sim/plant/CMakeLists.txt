zomara_add_library(plant PUBLIC zomara::core zomara::protocol zomara::ac)
