zomara_add_library(ac PUBLIC zomara::core PRIVATE Eigen3::Eigen)
zomara_optimize_numerics(ac)
zomara_exempt_from_asan(zomara_ac)
target_compile_options(zomara_ac PUBLIC -Wno-psabi) # Only inline functions pass wide vectors.
