find_package(ZLIB REQUIRED)
zomara_add_library(signatures PUBLIC zomara::protocol PRIVATE ZLIB::ZLIB)
zomara_optimize_numerics(signatures)
zomara_add_protobuf(zomara_signatures)
