zomara_add_program(zomara-devices zomara::device_daemon)
