zomara_add_library(replay PUBLIC zomara::core
                   PRIVATE zomara::estimation zomara::input zomara::protection zomara::relay)
