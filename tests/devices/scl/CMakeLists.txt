zomara_add_test(scl zomara::input zomara::scl)
