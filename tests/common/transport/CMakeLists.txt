zomara_add_test(transport zomara::transport)
