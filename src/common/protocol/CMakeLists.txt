zomara_add_library(protocol PUBLIC zomara::core PRIVATE PkgConfig::sodium)
zomara_add_protobuf(zomara_protocol)
