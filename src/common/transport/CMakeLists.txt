zomara_add_library(transport PUBLIC zomara::config zomara::protocol Threads::Threads)
