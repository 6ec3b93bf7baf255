zomara_add_library(study PUBLIC zomara::scenario
                   PRIVATE zomara::api zomara::concentrator zomara::coordinator zomara::estimation
                           zomara::plant zomara::relay zomara::store)
