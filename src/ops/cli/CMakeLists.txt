zomara_add_library(cli zomara::calendar zomara::failover zomara::config nlohmann_json::nlohmann_json
                   PRIVATE zomara::http)
target_compile_options(zomara_cli PRIVATE -O1)
