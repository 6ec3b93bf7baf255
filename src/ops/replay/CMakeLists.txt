zomara_add_library(replay PUBLIC zomara::core
                   PRIVATE zomara::estimation zomara::input zomara::decision zomara::relay
                           zomara::tables)
