zomara_add_benchmark(iec104 zomara::iec104 zomara::input zomara::store)
target_include_directories(iec104_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
