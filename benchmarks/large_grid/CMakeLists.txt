zomara_add_benchmark(large_grid zomara::allocator zomara::fleet_decision zomara::input
                     zomara::plant zomara::scenario zomara::verdict)
target_include_directories(large_grid_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
