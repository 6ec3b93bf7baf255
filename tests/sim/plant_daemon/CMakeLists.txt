zomara_add_test(plant_daemon zomara::plant_daemon zomara::process)
add_dependencies(plant_daemon_test zomara-plant)
