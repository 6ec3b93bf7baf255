zomara_add_test(modbus zomara::device_daemon zomara::modbus)
