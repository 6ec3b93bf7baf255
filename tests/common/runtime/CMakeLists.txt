zomara_add_test(runtime zomara::runtime)
