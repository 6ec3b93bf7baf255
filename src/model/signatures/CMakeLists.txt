zomara_add_library(signatures PUBLIC zomara::protocol)
zomara_add_protobuf(zomara_signatures)
