zomara_add_library(incident PUBLIC zomara::bound zomara::trace zomara::ac PRIVATE Eigen3::Eigen)
zomara_optimize_numerics(incident)
