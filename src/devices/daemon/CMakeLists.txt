zomara_add_library(device_daemon PUBLIC zomara::breakers zomara::runtime zomara::streams
                   PRIVATE zomara::modbus)
