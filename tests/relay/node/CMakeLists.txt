zomara_add_test(relay zomara::relay zomara::input)
