zomara_add_test(replay zomara::replay zomara::estimation zomara::plant zomara::input zomara::report)
