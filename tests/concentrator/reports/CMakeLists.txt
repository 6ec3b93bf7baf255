zomara_add_test(concentrator zomara::concentrator zomara::fleet_decision zomara::input zomara::transport)
