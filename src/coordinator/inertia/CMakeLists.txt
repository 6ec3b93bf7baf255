zomara_add_library(inertia PUBLIC zomara::protocol zomara::ac PRIVATE Eigen3::Eigen)
zomara_optimize_numerics(inertia)
