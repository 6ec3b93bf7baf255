zomara_add_program(zomara-coordinator zomara::coordinator_daemon)
