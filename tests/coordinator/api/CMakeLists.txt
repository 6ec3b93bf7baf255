zomara_add_test(api zomara::api zomara::input zomara::store)
