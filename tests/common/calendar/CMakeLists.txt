zomara_add_test(calendar zomara::calendar)
