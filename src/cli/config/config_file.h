#pragma once

#include <toml++/toml.h>

#include <algorithm>
#include <concepts>
#include <filesystem>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/net/address_syntax.h"

namespace stripecast {

// The visitor that reads one TOML table into the fields of an options struct.
//
// A struct's VisitFields calls it as `visit(key, field)` or, for a number, `visit(key, field, minimum, maximum)`,
// or for a string with fixed values, `visit(key, field, std::array{"a", "b"})`. Strings can also have a StringSyntax.
// Numbers without bounds must not be negative, a Duration is in seconds, and a nested struct is a table. An absent key
// keeps the field's value. An unknown key, a wrong type or a value out of range throws "FILE:LINE: KEY: ...".
class TableReader {
 public:
  template <typename Options>
  static void ReadTable(const toml::table& table, Options& options, std::string key_prefix = "") {
    TableReader reader(table, std::move(key_prefix));
    options.VisitFields(reader);
    reader.RejectUnknownKeys();
  }

  template <typename Field, typename... Bounds>
  void operator()(std::string_view key, Field& field, Bounds... bounds) {
    known_keys_.emplace_back(key);
    if (const toml::node* value = table_.get(key)) ReadValue(*value, field, bounds...);
  }

 private:
  static constexpr double kMaxNumber = 1e12;  // As seconds, it still fits in a Duration.
  template <typename Integer>
  static constexpr int64_t kMaxInteger = std::min<uint64_t>(std::numeric_limits<Integer>::max(), INT64_MAX);

  TableReader(const toml::table& table, std::string key_prefix) : table_(table), key_prefix_(std::move(key_prefix)) {}

  void ReadValue(const toml::node& value, bool& field) const;
  void ReadValue(const toml::node& value, std::string& field) const;
  void ReadValue(const toml::node& value, std::string& field, std::span<const char* const> choices) const;
  void ReadValue(const toml::node& value, std::string& field, StringSyntax syntax) const;
  void ReadValue(const toml::node& value, std::vector<std::string>& field, StringSyntax syntax = {}) const;
  void ReadValue(const toml::node& value, double& field, double minimum = 0, double maximum = kMaxNumber) const;
  void ReadValue(const toml::node& value, Duration& field, double minimum = 0, double maximum = kMaxNumber) const;

  template <std::integral Integer>
  void ReadValue(const toml::node& value, Integer& field, int64_t minimum = 0,
                 int64_t maximum = kMaxInteger<Integer>) const {
    field = static_cast<Integer>(ReadInteger(value, minimum, maximum));
  }

  template <typename Options>
    requires std::is_class_v<Options>
  void ReadValue(const toml::node& value, Options& options) const {
    if (!value.is_table()) RejectValue(value, "a table");
    ReadTable(*value.as_table(), options, key_prefix_ + known_keys_.back() + ".");
  }

  template <typename Options>
    requires requires(Options options, TableReader reader) { options.VisitFields(reader); }
  void ReadValue(const toml::node& value, std::vector<Options>& tables) const {
    if (!value.is_array_of_tables()) RejectValue(value, "an array of tables");
    tables.clear();
    for (const toml::node& element : *value.as_array()) ReadValue(element, tables.emplace_back());
  }

  [[nodiscard]] int64_t ReadInteger(const toml::node& value, int64_t minimum, int64_t maximum) const;
  [[noreturn]] void RejectValue(const toml::node& value, std::string_view expected) const;
  void RejectUnknownKeys() const;

  const toml::table& table_;
  std::string key_prefix_;
  std::vector<std::string> known_keys_;  // The last one is being read.
};

// `source_name` names the text in errors.
toml::table ParseToml(std::string_view text, const std::string& source_name);
toml::table ReadTomlFile(const std::filesystem::path& path);
// A new file gets mode 0600.
void WriteTomlFile(const std::filesystem::path& path, const toml::table& table);

template <typename Options>
Options ReadConfigFile(const std::filesystem::path& path) {
  Options options;
  TableReader::ReadTable(ReadTomlFile(path), options);
  return options;
}

}  // namespace stripecast
