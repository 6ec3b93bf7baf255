zomara_add_test(process zomara::process)
