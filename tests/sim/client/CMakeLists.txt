zomara_add_test(client zomara::client)
