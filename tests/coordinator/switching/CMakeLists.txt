zomara_add_test(switching zomara::switching nlohmann_json::nlohmann_json)
