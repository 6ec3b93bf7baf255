zomara_add_library(protocol PUBLIC zomara::core PRIVATE Boost::headers PkgConfig::sodium)
zomara_add_protobuf(zomara_protocol)
