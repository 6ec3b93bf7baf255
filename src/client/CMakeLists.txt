zomara_add_library(client zomara::core PRIVATE nlohmann_json::nlohmann_json)
