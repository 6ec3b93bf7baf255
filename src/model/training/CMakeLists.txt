zomara_add_library(training PUBLIC zomara::signatures zomara::ac Eigen3::Eigen PRIVATE zomara::trace)
zomara_optimize_numerics(training)
zomara_exempt_from_asan(zomara_training)
