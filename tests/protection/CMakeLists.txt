zomara_add_test(protection zomara::protection zomara::grid zomara::input zomara::study)
