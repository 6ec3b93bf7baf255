zomara_add_benchmark(incident zomara::concentrator zomara::input
                     zomara::plant zomara::replay zomara::training zomara::transport)
target_include_directories(incident_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
