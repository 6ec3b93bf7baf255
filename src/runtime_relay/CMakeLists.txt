zomara_add_library(runtime_relay PUBLIC zomara::relay zomara::runtime PRIVATE SQLite::SQLite3)
