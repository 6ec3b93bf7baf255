zomara_add_test(plant zomara::plant zomara::input)
