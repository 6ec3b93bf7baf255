zomara_add_test(switching zomara::switching)
