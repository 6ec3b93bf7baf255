zomara_add_test(replay zomara::replay zomara::plant zomara::input zomara::report
                zomara::signatures zomara::tables)
