zomara_add_library(training PUBLIC zomara::signatures PRIVATE zomara::ac zomara::trace Eigen3::Eigen)
zomara_optimize_numerics(training)
