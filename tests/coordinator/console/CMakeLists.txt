zomara_add_test(console zomara::console zomara::input)
