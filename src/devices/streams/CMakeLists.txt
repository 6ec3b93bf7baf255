zomara_add_library(streams PUBLIC zomara::points zomara::synchrophasor)
