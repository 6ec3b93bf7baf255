zomara_add_test(etcd zomara::etcd)
