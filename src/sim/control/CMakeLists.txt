zomara_add_library(control PUBLIC zomara::http zomara::scenario zomara::process
                   PRIVATE zomara::protocol nlohmann_json::nlohmann_json)
