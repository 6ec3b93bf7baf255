zomara_add_library(local PUBLIC zomara::trace PRIVATE zomara::ac Eigen3::Eigen)
zomara_optimize_numerics(local)
