zomara_add_test(trace zomara::trace)
