zomara_add_test(goose zomara::goose)
