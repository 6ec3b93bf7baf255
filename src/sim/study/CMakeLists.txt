zomara_add_library(study PUBLIC zomara::bus zomara::scenario
                   PRIVATE zomara::api zomara::concentrator zomara::coordinator zomara::training
                           zomara::meter zomara::plant zomara::relay zomara::store zomara::streams
                           zomara::baselines zomara::allocator)
