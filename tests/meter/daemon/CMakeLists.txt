zomara_add_test(meter_daemon zomara::meter_daemon zomara::process)
add_dependencies(meter_daemon_test zomara-meter)
