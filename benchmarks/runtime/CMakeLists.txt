zomara_add_benchmark(runtime zomara::concentrator_daemon PkgConfig::sodium)
target_include_directories(runtime_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
