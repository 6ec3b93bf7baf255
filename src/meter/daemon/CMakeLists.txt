zomara_add_library(meter_daemon PUBLIC zomara::meter zomara::runtime)
