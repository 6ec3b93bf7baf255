zomara_add_test(estimation zomara::estimation zomara::dynamics zomara::plant zomara::input
                zomara::replay)
