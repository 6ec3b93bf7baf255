zomara_add_test(incident zomara::incident zomara::input zomara::plant)
