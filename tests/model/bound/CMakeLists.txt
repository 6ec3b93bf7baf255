zomara_add_test(bound zomara::bound)
