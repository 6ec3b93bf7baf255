zomara_add_library(concentrator_daemon PUBLIC zomara::concentrator zomara::runtime
                   PRIVATE zomara::allocator zomara::phasor zomara::signatures)
