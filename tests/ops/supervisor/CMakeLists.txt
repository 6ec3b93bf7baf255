zomara_add_test(supervisor zomara::supervisor)
