zomara_add_test(decision zomara::decision zomara::plant zomara::input zomara::study)
