zomara_add_library(relay PUBLIC zomara::protocol zomara::protection)
