zomara_add_test(record zomara::record zomara::input)
