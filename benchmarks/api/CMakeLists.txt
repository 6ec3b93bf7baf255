zomara_add_benchmark(api zomara::api zomara::bench zomara::deployment zomara::http zomara::input
                     zomara::store)
target_include_directories(api_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
