zomara_add_test(control zomara::control)
