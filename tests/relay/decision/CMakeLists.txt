zomara_add_test(decision zomara::decision zomara::input zomara::plant zomara::replay
                zomara::training)
