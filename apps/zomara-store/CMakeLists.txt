zomara_add_program(zomara-store zomara::runtime zomara::store_supervisor)
