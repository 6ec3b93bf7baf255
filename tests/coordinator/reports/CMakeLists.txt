zomara_add_test(report zomara::report zomara::input)
