zomara_add_test(store_supervisor CONCURRENT zomara::store_supervisor zomara::deployment
                zomara::http zomara::transport)
add_dependencies(store_supervisor_test zomara-store)
