zomara_add_library(control PUBLIC zomara::http zomara::scenario zomara::process zomara::transport
                   nlohmann_json::nlohmann_json PRIVATE PkgConfig::sodium)
