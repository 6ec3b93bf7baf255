zomara_add_library(estimation PUBLIC zomara::bound zomara::trace PRIVATE Eigen3::Eigen)
zomara_optimize_numerics(estimation)
