zomara_add_library(training PUBLIC zomara::signatures zomara::ac PRIVATE zomara::trace Eigen3::Eigen)
zomara_optimize_numerics(training)
zomara_exempt_from_asan(zomara_training)
