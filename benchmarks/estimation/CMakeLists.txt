zomara_add_benchmark(estimation zomara::estimation zomara::plant zomara::input zomara::replay)
target_include_directories(estimation_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
