zomara_add_test(concentrator zomara::concentrator zomara::input zomara::transport)
