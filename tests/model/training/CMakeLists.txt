zomara_add_test(training zomara::training zomara::input zomara::plant zomara::replay)
