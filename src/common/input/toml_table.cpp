#include "common/input/toml_table.hpp"

#include <algorithm>
#include <set>
#include <sstream>

#include <fmt/format.h>
#include <toml++/toml.h>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"
#include "common/input/files.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_periods_per_line = 256;

/// True if `suffix`, the text after a period, ends a number in an array or an inline table.
bool is_fraction_of_number(std::string_view suffix) {
  const std::size_t end = suffix.find_first_not_of("0123456789 \t");
  return end != std::string_view::npos && (suffix[end] == ',' || suffix[end] == '}');
}

// toml++ limits the nesting of values but recurses without a limit over dotted keys.
void check_key_nesting(std::string_view text, const std::string& file_name) {
  std::size_t line = 1;
  std::size_t period_count = 0;
  for (; !text.empty(); text.remove_prefix(1)) {
    if (text.front() == '\n') {
      ++line;
      period_count = 0;
    } else if (text.front() == '.' && !is_fraction_of_number(text.substr(1)) &&
               ++period_count > max_periods_per_line) {
      throw InputError("{} line {}: a line may contain at most {} periods", file_name, line,
                       max_periods_per_line);
    }
  }
}

std::string format_node(const toml::node& node) {
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return text.str();
}

// NOLINTNEXTLINE(misc-no-recursion): `check_key_nesting` and toml++ limit the depth.
void merge_tables(const toml::table& changes, toml::table& table) {
  for (const auto& [key, node] : changes) {
    if (node.is_table() && table[key].is_table()) {
      merge_tables(*node.as_table(), *table[key].as_table());
    } else {
      table.insert_or_assign(key, node);
    }
  }
}

}  // namespace

struct TomlTable::State {
  std::shared_ptr<const toml::table> table;
  std::string file_name;
  std::set<std::string, std::less<>> known_keys;

  [[noreturn]] void throw_error(std::string_view key, std::string_view cause) const {
    const toml::node* node = table->get(key);
    const auto line = (node != nullptr ? node : table.get())->source().begin.line;
    throw InputError("{} line {}: {}", file_name, std::max(line, 1U), cause);
  }

  [[noreturn]] void throw_mismatch(std::string_view key, std::string_view expected) const {
    throw_error(key, fmt::format("{} must be {}, got {:.80}", key, expected,
                                 format_node(*table->get(key))));
  }

  const toml::node* find_node(std::string_view key) {
    known_keys.emplace(key);
    return table->get(key);
  }

  template <typename Value>
  Value get_value(std::string_view key, std::string_view expected,
                  const std::optional<Value>& default_value) {
    const toml::node* node = find_node(key);
    if (node == nullptr) {
      if (!default_value) {
        throw_error(key, fmt::format("missing key \"{}\"", key));
      }
      return *default_value;
    }
    const std::optional<Value> value = node->value<Value>();
    if (!value || node->is_boolean() != std::is_same_v<Value, bool>) {
      throw_mismatch(key, expected);
    }
    return *value;
  }

  TomlTable make_child(const toml::table& child) const {
    return TomlTable(std::make_shared<State>(State{{table, &child}, file_name}));
  }

  const toml::array& get_array(std::string_view key, toml::node_type type,
                               std::string_view expected) {
    static const toml::array empty_array;
    const toml::node* node = find_node(key);
    const toml::array* array = node != nullptr ? node->as_array() : &empty_array;
    if (array == nullptr || !(array->empty() || array->is_homogeneous(type))) {
      throw_mismatch(key, expected);
    }
    return *array;
  }
};

TomlTable TomlTable::load(const std::filesystem::path& path) {
  return parse(read_file(path), path.string());
}

TomlTable TomlTable::parse(std::string_view text, const std::string& file_name) {
  check_key_nesting(text, file_name);
  try {
    return TomlTable(std::make_shared<State>(
        State{std::make_shared<toml::table>(toml::parse(text)), file_name}));
  } catch (const toml::parse_error& error) {
    throw InputError("{} line {}: {}", file_name, error.source().begin.line, error.description());
  }
}

bool TomlTable::contains(std::string_view key) const { return state_->table->contains(key); }

std::string TomlTable::format_with(const TomlTable& changes) const {
  toml::table table = *state_->table;
  merge_tables(*changes.state_->table, table);
  return format_node(table) + '\n';
}

std::vector<std::string> TomlTable::get_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : *state_->table) {
    keys.emplace_back(key.str());
  }
  return keys;
}

double TomlTable::get_number(std::string_view key, NumberRange range,
                             std::optional<double> default_value) const {
  const double value = state_->get_value(key, "a number", default_value);
  if (contains(key) && !range.contains(value)) {
    throw_error(key, fmt::format("{} must be from {} to {}, got {}", key, range.minimum,
                                 range.maximum, value));
  }
  return value;
}

std::int64_t TomlTable::get_integer(std::string_view key, IntegerRange range,
                                    std::optional<std::int64_t> default_value) const {
  if (contains(key) && !state_->find_node(key)->is_integer()) {
    state_->throw_mismatch(key, "an integer");
  }
  const std::int64_t value = state_->get_value(key, "an integer", default_value);
  if (contains(key) && (value < range.minimum || value > range.maximum)) {
    state_->throw_mismatch(key, fmt::format("from {} to {}", range.minimum, range.maximum));
  }
  return value;
}

bool TomlTable::get_boolean(std::string_view key, std::optional<bool> default_value) const {
  return state_->get_value(key, "true or false", default_value);
}

std::string TomlTable::get_string(std::string_view key,
                                  const std::optional<std::string>& default_value) const {
  return state_->get_value(key, "a string", default_value);
}

std::size_t TomlTable::get_choice(std::string_view key, std::span<const std::string_view> choices,
                                  std::optional<std::size_t> default_index) const {
  const std::string value =
      default_index ? get_string(key, std::string(choices[*default_index])) : get_string(key);
  for (std::size_t index = 0; index < choices.size(); ++index) {
    if (equals_ignoring_case(choices[index], value)) {
      return index;
    }
  }
  state_->throw_mismatch(key, fmt::format("one of {}", fmt::join(choices, ", ")));
}

std::vector<std::string> TomlTable::get_strings(std::string_view key) const {
  std::vector<std::string> values;
  for (const toml::node& node :
       state_->get_array(key, toml::node_type::string, "an array of strings")) {
    values.push_back(node.as_string()->get());
  }
  return values;
}

TomlTable TomlTable::get_table(std::string_view key) const {
  static const toml::table empty_table;
  const toml::node* node = state_->find_node(key);
  if (node != nullptr && !node->is_table()) {
    state_->throw_mismatch(key, "a table");
  }
  return state_->make_child(node != nullptr ? *node->as_table() : empty_table);
}

std::vector<TomlTable> TomlTable::get_tables(std::string_view key) const {
  std::vector<TomlTable> tables;
  for (const toml::node& node : state_->get_array(key, toml::node_type::table,
                                                  fmt::format("an array of tables, [[{}]]", key))) {
    tables.push_back(state_->make_child(*node.as_table()));
  }
  return tables;
}

void TomlTable::reject_unknown_keys() const {
  for (const std::string& key : get_keys()) {
    if (!state_->known_keys.contains(key)) {
      throw_error(key, fmt::format("unknown key \"{}\"", key));
    }
  }
}

void TomlTable::throw_error(std::string_view key, std::string_view cause) const {
  state_->throw_error(key, cause);
}

std::string quote_toml_string(std::string_view text) {
  return format_node(toml::value<std::string>(text));
}

}  // namespace zomara
