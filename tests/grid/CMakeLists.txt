zomara_add_test(grid zomara::grid zomara::input)
