zomara_add_test(estimation zomara::estimation zomara::dynamics zomara::grid zomara::input
                zomara::replay)
