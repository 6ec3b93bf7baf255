zomara_add_library(runtime PUBLIC zomara::bus  spdlog::spdlog)
