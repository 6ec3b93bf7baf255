zomara_add_library(deficit PUBLIC zomara::facts Eigen3::Eigen)
zomara_optimize_numerics(deficit)
