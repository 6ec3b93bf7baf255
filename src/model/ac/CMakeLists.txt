zomara_add_library(ac PUBLIC zomara::core PRIVATE Eigen3::Eigen)
zomara_optimize_numerics(ac)
zomara_exempt_from_asan(zomara_ac)
