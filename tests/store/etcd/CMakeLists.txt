zomara_add_test(etcd zomara::etcd PkgConfig::grpc)
