zomara_add_test(relay_daemon zomara::relay_daemon zomara::process SQLite::SQLite3)
add_dependencies(relay_daemon_test zomara-relay zomara-concentrator)
