zomara_add_library(goose PUBLIC zomara::breakers zomara::transport PRIVATE nlohmann_json::nlohmann_json)
