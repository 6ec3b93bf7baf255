zomara_add_library(client PUBLIC zomara::failover zomara::record
                   PRIVATE nlohmann_json::nlohmann_json)
