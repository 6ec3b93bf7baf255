zomara_add_library(estimation PUBLIC zomara::core PRIVATE zomara::protocol Eigen3::Eigen)
