zomara_add_library(estimation PUBLIC zomara::core zomara::protocol
                   PRIVATE zomara::dynamics Eigen3::Eigen)
zomara_add_protobuf(zomara_estimation)
