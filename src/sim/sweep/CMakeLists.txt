zomara_add_library(sweep PUBLIC zomara::scenario zomara::verdict
                   PRIVATE zomara::plant zomara::input zomara::process zomara::allocator zomara::study
                           nlohmann_json::nlohmann_json
                           zomara::simulator)
