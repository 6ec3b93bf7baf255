zomara_add_test(replay zomara::replay zomara::estimation zomara::grid zomara::input)
