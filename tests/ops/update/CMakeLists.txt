zomara_add_test(update zomara::update zomara::bus zomara::deployment zomara::state
                zomara::supervisor)
add_dependencies(update_test zomara)
