zomara_add_library(deficit PUBLIC zomara::facts zomara::trace zomara::ac Eigen3::Eigen)
zomara_optimize_numerics(deficit)
