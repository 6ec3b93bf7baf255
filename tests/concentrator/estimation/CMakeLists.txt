zomara_add_test(deficit zomara::deficit zomara::input)
