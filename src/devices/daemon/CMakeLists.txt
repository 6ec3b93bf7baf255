zomara_add_library(device_daemon PUBLIC zomara::breakers zomara::goose zomara::runtime zomara::streams
                   PRIVATE zomara::modbus)
