zomara_add_library(state PUBLIC zomara::protocol zomara::store)
zomara_add_protobuf(zomara_state)
