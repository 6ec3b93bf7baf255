zomara_add_library(plant_daemon PUBLIC zomara::config zomara::runtime
                   PRIVATE zomara::control zomara::plant zomara::simulator)
