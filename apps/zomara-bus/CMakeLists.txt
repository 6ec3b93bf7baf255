zomara_add_program(zomara-bus zomara::runtime)
