zomara_add_library(phasor PUBLIC zomara::protocol PRIVATE Boost::boost Threads::Threads)
