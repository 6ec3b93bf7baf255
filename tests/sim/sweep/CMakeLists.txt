zomara_add_test(sweep zomara::sweep zomara::input nlohmann_json::nlohmann_json)
