zomara_add_test(cli zomara::api zomara::config zomara::http zomara::input zomara::store)
add_dependencies(cli_test zomara)
