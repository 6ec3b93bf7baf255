zomara_add_test(supervision zomara::supervision)
