zomara_add_benchmark(runtime zomara::runtime_concentrator PkgConfig::sodium)
target_include_directories(runtime_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
