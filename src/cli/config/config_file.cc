#include "cli/config/config_file.h"

#include <fmt/ostream.h>

#include "base/exceptions.h"
#include "cli/config/files.h"

namespace stripecast {
namespace {

std::string FormatLocation(const toml::source_region& source) {
  return fmt::format("{}:{}", *source.path, source.begin.line);
}

}  // namespace

void TableReader::ReadValue(const toml::node& value, bool& field) const {
  if (!value.is_boolean()) RejectValue(value, "true or false");
  field = value.ref<bool>();
}

void TableReader::ReadValue(const toml::node& value, std::string& field) const {
  if (!value.is_string()) RejectValue(value, "a string in quotes");
  field = value.ref<std::string>();
}

void TableReader::ReadValue(const toml::node& value, std::string& field, std::span<const char* const> choices) const {
  ReadValue(value, field);
  if (std::ranges::count(choices, field) == 0)
    RejectValue(value, fmt::format("\"{}\"", fmt::join(choices, "\" or \"")));
}

void TableReader::ReadValue(const toml::node& value, std::string& field, StringSyntax syntax) const {
  ReadValue(value, field);
  if (syntax.is_valid != nullptr && !syntax.is_valid(field)) RejectValue(value, syntax.description);
}

void TableReader::ReadValue(const toml::node& value, std::vector<std::string>& field, StringSyntax syntax) const {
  if (!value.is_array()) RejectValue(value, R"(an array of strings, such as ["a", "b"])");
  field.clear();
  for (const toml::node& element : *value.as_array()) ReadValue(element, field.emplace_back(), syntax);
}

void TableReader::ReadValue(const toml::node& value, double& field, double minimum, double maximum) const {
  const std::optional<double> number = value.value<double>();
  const bool is_in_range = number && *number >= minimum && *number <= maximum;  // False for NaN.
  if (!is_in_range) RejectValue(value, fmt::format("a number from {:g} to {:g}", minimum, maximum));
  field = *number;
}

void TableReader::ReadValue(const toml::node& value, Duration& field, double minimum, double maximum) const {
  double seconds = 0;
  ReadValue(value, seconds, minimum, maximum);
  field = FromSeconds(seconds);
}

int64_t TableReader::ReadInteger(const toml::node& value, int64_t minimum, int64_t maximum) const {
  const std::optional<int64_t> integer = value.value_exact<int64_t>();
  if (!integer || *integer < minimum || *integer > maximum) {
    RejectValue(value, fmt::format("an integer from {} to {}", minimum, maximum));
  }
  return *integer;
}

void TableReader::RejectValue(const toml::node& value, std::string_view expected) const {
  ThrowError("{}: {}{}: expected {}, found {}", FormatLocation(value.source()), key_prefix_, known_keys_.back(),
             expected, value.is_table() ? "a table" : fmt::to_string(fmt::streamed(toml::node_view(value))));
}

void TableReader::RejectUnknownKeys() const {
  for (const auto& [key, value] : table_) {
    if (std::ranges::find(known_keys_, key.str()) == known_keys_.end()) {
      ThrowError("{}: {}{}: unknown key; expected one of {}", FormatLocation(key.source()), key_prefix_, key.str(),
                 fmt::join(known_keys_, ", "));
    }
  }
}

toml::table ParseToml(std::string_view text, const std::string& source_name) {
  try {
    return toml::parse(text, source_name);
  } catch (const toml::parse_error& error) {
    ThrowError("{}:{}: {}", source_name, error.source().begin.line, error.description());
  }
}

toml::table ReadTomlFile(const std::filesystem::path& path) { return ParseToml(ReadSmallFile(path), path); }

void WriteTomlFile(const std::filesystem::path& path, const toml::table& table) {
  WriteFileAtomically(path, fmt::format("{}\n", fmt::streamed(table)), kSecretFileMode);
}

}  // namespace stripecast
