// Debian has no static archives of fmt, spdlog or toml++, but their headers hold their whole
// source. This file compiles the parts that the static programs use, as each library's own build
// does.

#define SPDLOG_COMPILED_LIB
#define SPDLOG_FMT_EXTERNAL
#define TOML_HEADER_ONLY 0
#define TOML_IMPLEMENTATION
#include <toml++/toml.h>

// clang-format off
#include <fmt/format-inl.h>
#include <spdlog/spdlog.h>
#include <spdlog/sinks/base_sink.h>

#include <spdlog/spdlog-inl.h>
#include <spdlog/common-inl.h>
#include <spdlog/details/backtracer-inl.h>
#include <spdlog/details/registry-inl.h>
#include <spdlog/details/os-inl.h>
#include <spdlog/pattern_formatter-inl.h>
#include <spdlog/details/log_msg-inl.h>
#include <spdlog/details/log_msg_buffer-inl.h>
#include <spdlog/details/periodic_worker-inl.h>
#include <spdlog/logger-inl.h>
#include <spdlog/sinks/sink-inl.h>
#include <spdlog/sinks/ansicolor_sink-inl.h>
#include <spdlog/sinks/base_sink-inl.h>
// clang-format on

namespace fmt::detail {
template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;
template thousands_sep_result<char> thousands_sep_impl(locale_ref);
template char decimal_point_impl(locale_ref);
}  // namespace fmt::detail

template class spdlog::sinks::base_sink<std::mutex>;

// SQLite refers to dlopen for extensions, which the relay never loads.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" void* __wrap_dlopen(const char* /*path*/, int /*flags*/) { return nullptr; }
