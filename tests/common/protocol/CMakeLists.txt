zomara_add_test(protocol zomara::protocol)
