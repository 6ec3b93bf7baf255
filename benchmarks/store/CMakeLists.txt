zomara_add_benchmark(store zomara::deployment zomara::etcd zomara::process zomara::transport)
target_sources(store_benchmark PRIVATE
               ${PROJECT_SOURCE_DIR}/tests/store/supervisor/store_cluster.cpp)
target_include_directories(store_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(store_benchmark PRIVATE ZOMARA_BINARY_DIRECTORY="${PROJECT_BINARY_DIR}")
add_dependencies(store_benchmark zomara-store)
