zomara_add_library(trace PUBLIC zomara::signatures PRIVATE Boost::headers Eigen3::Eigen)
