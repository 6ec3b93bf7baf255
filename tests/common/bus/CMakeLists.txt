zomara_add_test(bus zomara::bus)
