zomara_add_library(webhook PUBLIC zomara::config zomara::coordinator
                   PRIVATE zomara::curl nlohmann_json::nlohmann_json)
