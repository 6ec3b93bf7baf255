zomara_add_program(zomara-relay zomara::runtime_relay)
