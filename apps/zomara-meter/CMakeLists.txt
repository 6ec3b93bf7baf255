zomara_add_program(zomara-meter zomara::meter_daemon)
