zomara_add_test(device_daemon zomara::device_daemon)
