zomara_add_test(store zomara::store)
