zomara_add_library(dynamics PUBLIC zomara::core Eigen3::Eigen)
