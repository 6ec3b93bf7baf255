zomara_add_library(import PUBLIC zomara::core PRIVATE zomara::input Eigen3::Eigen)
