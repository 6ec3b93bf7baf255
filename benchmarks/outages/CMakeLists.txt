zomara_add_benchmark(outage zomara::api zomara::input zomara::store)
target_include_directories(outage_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
