zomara_add_library(replay PUBLIC zomara::core
                   PRIVATE zomara::training zomara::input zomara::decision zomara::relay
                           zomara::tables)
