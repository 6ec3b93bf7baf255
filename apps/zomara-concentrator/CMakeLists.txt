zomara_add_program(zomara-concentrator zomara::concentrator_daemon)
