zomara_add_test(estimation zomara::estimation zomara::input zomara::plant zomara::replay
                zomara::training)
