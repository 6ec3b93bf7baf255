pkg_check_modules(grpc REQUIRED IMPORTED_TARGET GLOBAL grpc++)
zomara_add_library(etcd PUBLIC zomara::config zomara::store
                   PRIVATE zomara::transport Boost::headers OpenSSL::Crypto PkgConfig::grpc
                           spdlog::spdlog)
zomara_add_protobuf(zomara_etcd)
