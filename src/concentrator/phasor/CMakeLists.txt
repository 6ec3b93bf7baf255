zomara_add_library(phasor PUBLIC zomara::protocol zomara::synchrophasor
                   PRIVATE spdlog::spdlog Threads::Threads)
