zomara_add_test(update zomara::update zomara::bus zomara::deployment)
