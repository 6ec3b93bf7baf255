zomara_add_library(scenario PUBLIC zomara::grid zomara::record
                   PRIVATE zomara::client zomara::input zomara::protection)
