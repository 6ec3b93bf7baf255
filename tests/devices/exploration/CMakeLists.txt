zomara_add_test(device_exploration zomara::breakers zomara::bus)
