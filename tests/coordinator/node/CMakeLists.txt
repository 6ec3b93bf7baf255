zomara_add_test(coordinator zomara::coordinator zomara::input)
