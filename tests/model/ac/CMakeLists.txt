zomara_add_test(ac zomara::ac zomara::input)
