zomara_add_test(assessment zomara::assessment zomara::input)
