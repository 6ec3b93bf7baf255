zomara_add_library(sweep PUBLIC zomara::scenario
                   PRIVATE zomara::plant zomara::input zomara::study zomara::verdict
                           nlohmann_json::nlohmann_json)
