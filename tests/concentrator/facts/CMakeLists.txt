zomara_add_test(facts zomara::facts zomara::input)
