zomara_add_library(concentrator PUBLIC zomara::protocol PRIVATE zomara::incident)
zomara_add_protobuf(zomara_concentrator)
