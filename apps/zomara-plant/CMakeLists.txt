zomara_add_program(zomara-plant zomara::plant_daemon)
