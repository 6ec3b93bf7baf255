zomara_add_library(store_supervisor PUBLIC zomara::etcd zomara::process
                   PRIVATE zomara::http zomara::runtime Boost::headers PkgConfig::grpc)
zomara_add_protobuf(zomara_store_supervisor)
