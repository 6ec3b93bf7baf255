zomara_add_library(inertia PUBLIC zomara::protocol PRIVATE zomara::ac Eigen3::Eigen)
