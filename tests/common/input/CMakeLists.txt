zomara_add_test(input zomara::input)
