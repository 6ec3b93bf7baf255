zomara_add_test(fleet_decision zomara::fleet_decision zomara::input zomara::verdict zomara::scenario
                zomara::plant zomara::sweep)
