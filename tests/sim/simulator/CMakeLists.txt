zomara_add_test(simulator zomara::simulator zomara::input nlohmann_json::nlohmann_json)
add_dependencies(simulator_test zomara)
