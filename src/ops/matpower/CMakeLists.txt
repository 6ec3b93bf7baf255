zomara_add_library(matpower PUBLIC zomara::core PRIVATE zomara::input Eigen3::Eigen)
