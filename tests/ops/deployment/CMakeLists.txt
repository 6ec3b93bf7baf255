zomara_add_test(deployment zomara::deployment zomara::goose)
