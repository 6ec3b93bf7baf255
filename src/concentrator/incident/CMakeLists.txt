zomara_add_library(incident PUBLIC zomara::deficit)
zomara_optimize_numerics(incident)
