zomara_add_library(webhook PUBLIC zomara::config zomara::coordinator
                   PRIVATE CURL::libcurl nlohmann_json::nlohmann_json)
