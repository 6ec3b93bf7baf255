zomara_add_library(trace PUBLIC zomara::signatures PRIVATE Eigen3::Eigen)
