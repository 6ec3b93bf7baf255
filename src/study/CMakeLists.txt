zomara_add_library(study PUBLIC zomara::scenario
                   PRIVATE zomara::api zomara::concentrator zomara::coordinator zomara::estimation
                           zomara::grid zomara::relay zomara::store)
