zomara_add_library(runtime_concentrator PUBLIC zomara::concentrator zomara::runtime
                   PRIVATE zomara::phasor)
