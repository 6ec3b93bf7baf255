zomara_add_test(runtime_relay zomara::runtime_relay zomara::process SQLite::SQLite3)
add_dependencies(runtime_relay_test zomara-relay zomara-concentrator)
