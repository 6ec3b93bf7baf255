zomara_add_library(simulator PUBLIC zomara::plant zomara::process
                   PRIVATE zomara::input nlohmann_json::nlohmann_json)
