zomara_add_benchmark(calibration zomara::estimation zomara::plant zomara::input zomara::replay
                     zomara::sweep CLI11::CLI11)
target_include_directories(calibration_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
