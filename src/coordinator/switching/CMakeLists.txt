zomara_add_library(switching zomara::core zomara::protocol)
zomara_add_protobuf(zomara_switching)
