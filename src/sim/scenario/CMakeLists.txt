zomara_add_library(scenario PUBLIC zomara::plant zomara::record
                   PRIVATE zomara::client zomara::input zomara::decision)
