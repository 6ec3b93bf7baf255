zomara_add_library(sweep PUBLIC zomara::scenario PRIVATE zomara::input zomara::grid nlohmann_json::nlohmann_json)
