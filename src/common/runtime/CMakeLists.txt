zomara_add_library(runtime PUBLIC zomara::bus zomara::config spdlog::spdlog)
