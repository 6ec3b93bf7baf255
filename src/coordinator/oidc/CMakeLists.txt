pkg_check_modules(cjose REQUIRED IMPORTED_TARGET GLOBAL cjose)
zomara_add_library(oidc PUBLIC zomara::api zomara::config zomara::curl zomara::http
                   PRIVATE PkgConfig::cjose PkgConfig::sodium spdlog::spdlog)
# nlohmann-json is slow to optimize, and sign-in is not on the trip path.
target_compile_options(zomara_oidc PRIVATE -O1)
