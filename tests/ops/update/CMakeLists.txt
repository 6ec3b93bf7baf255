zomara_add_test(update zomara::update zomara::bus zomara::deployment zomara::etcd
                zomara::state zomara::supervisor)
add_dependencies(update_test zomara)
