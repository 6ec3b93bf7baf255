zomara_add_test(breakers zomara::breakers)
