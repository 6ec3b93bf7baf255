zomara_add_library(iec104 PUBLIC zomara::api zomara::config
                   PRIVATE zomara::input Boost::boost OpenSSL::SSL Threads::Threads spdlog::spdlog)
