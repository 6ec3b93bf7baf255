zomara_add_library(relay_daemon PUBLIC zomara::relay zomara::runtime PRIVATE SQLite::SQLite3)
