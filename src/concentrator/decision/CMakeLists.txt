zomara_add_library(fleet_decision PUBLIC zomara::islands)
