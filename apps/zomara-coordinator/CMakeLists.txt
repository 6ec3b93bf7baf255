zomara_add_program(zomara-coordinator zomara::runtime_coordinator)
