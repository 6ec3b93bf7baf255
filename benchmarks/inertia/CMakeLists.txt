zomara_add_benchmark(inertia zomara::inertia zomara::concentrator zomara::relay zomara::plant
                     zomara::input zomara::study zomara::verdict Eigen3::Eigen)
target_include_directories(inertia_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
