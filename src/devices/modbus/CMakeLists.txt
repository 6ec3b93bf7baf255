pkg_check_modules(modbus REQUIRED IMPORTED_TARGET libmodbus)
zomara_add_library(modbus PUBLIC zomara::breakers PRIVATE zomara::runtime PkgConfig::modbus)
