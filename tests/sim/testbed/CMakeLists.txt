zomara_add_test(testbed zomara::process zomara::deployment)
add_dependencies(testbed_test zomara zomara-bus zomara-concentrator zomara-coordinator zomara-plant
                 zomara-meter zomara-relay zomara-store)
