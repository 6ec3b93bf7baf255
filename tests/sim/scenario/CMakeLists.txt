zomara_add_test(scenario zomara::scenario zomara::input)
