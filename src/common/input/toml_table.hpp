#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/input/number_range.hpp"

namespace zomara {

struct IntegerRange {
  std::int64_t minimum = 0;
  std::int64_t maximum = std::numeric_limits<std::int64_t>::max();
};

/// A table of a TOML file. Every failure is an `InputError` "FILE line N: cause". A getter without
/// `default_value` requires its key. Copies share the record of which keys were read.
class TomlTable {
 public:
  static TomlTable load(const std::filesystem::path& path);
  static TomlTable parse(std::string_view text, const std::string& file_name);

  bool contains(std::string_view key) const;
  std::vector<std::string> get_keys() const;

  /// Returns the table as TOML, with the values of `changes` in place of its own.
  std::string format_with(const TomlTable& changes) const;

  double get_number(std::string_view key, NumberRange range,
                    std::optional<double> default_value = {}) const;
  std::int64_t get_integer(std::string_view key, IntegerRange range,
                           std::optional<std::int64_t> default_value = {}) const;
  bool get_boolean(std::string_view key, std::optional<bool> default_value = {}) const;
  std::string get_string(std::string_view key,
                         const std::optional<std::string>& default_value = {}) const;

  /// Returns the index of the value in `choices`, in any letter case.
  std::size_t get_choice(std::string_view key, std::span<const std::string_view> choices,
                         std::optional<std::size_t> default_index = {}) const;

  // These three return an empty result for a missing key.
  std::vector<std::string> get_strings(std::string_view key) const;
  TomlTable get_table(std::string_view key) const;
  std::vector<TomlTable> get_tables(std::string_view key) const;

  /// Fails on the first key of this table that no getter has read.
  void reject_unknown_keys() const;

  /// Fails at the line of `key`, or of this table if it has no such key.
  [[noreturn]] void throw_error(std::string_view key, std::string_view cause) const;

 private:
  struct State;
  explicit TomlTable(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

/// Returns `text` as a TOML string literal.
std::string quote_toml_string(std::string_view text);

}  // namespace zomara
