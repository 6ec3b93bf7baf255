zomara_add_library(scenario PUBLIC zomara::record
                   PRIVATE zomara::client zomara::input zomara::protection)
