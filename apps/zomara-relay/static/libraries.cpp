// Debian has no static archives of these libraries, but their headers hold their whole source.

#define TOML_IMPLEMENTATION
#include <fmt/format-inl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>
