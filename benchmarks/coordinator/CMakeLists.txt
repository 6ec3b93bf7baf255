zomara_add_benchmark(coordinator zomara::coordinator zomara::input)
target_sources(coordinator_benchmark PRIVATE
               ${PROJECT_SOURCE_DIR}/tests/coordinator/node/test_cluster.cpp)
target_include_directories(coordinator_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
