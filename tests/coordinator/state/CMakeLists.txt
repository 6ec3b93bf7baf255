zomara_add_test(state zomara::state)
