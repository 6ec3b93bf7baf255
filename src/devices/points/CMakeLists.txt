zomara_add_library(points PUBLIC zomara::core PRIVATE zomara::input zomara::synchrophasor)
