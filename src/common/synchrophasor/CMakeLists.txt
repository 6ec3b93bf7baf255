zomara_add_library(synchrophasor PUBLIC zomara::core Boost::boost)
