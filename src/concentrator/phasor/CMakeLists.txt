zomara_add_library(phasor PUBLIC zomara::protocol zomara::synchrophasor PRIVATE Threads::Threads)
