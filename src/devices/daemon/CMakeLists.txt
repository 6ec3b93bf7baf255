pkg_check_modules(modbus REQUIRED IMPORTED_TARGET libmodbus)
zomara_add_library(device_daemon PUBLIC zomara::breakers zomara::runtime zomara::streams
                   PRIVATE PkgConfig::modbus)
