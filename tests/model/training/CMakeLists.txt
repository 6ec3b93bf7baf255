zomara_add_test(training zomara::training zomara::trace zomara::input zomara::plant zomara::replay)
