zomara_add_library(record PUBLIC zomara::core PRIVATE zomara::input nlohmann_json::nlohmann_json)
