#include "protocol/json_fields.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace stripecast {
namespace {

constexpr size_t kMaxJsonDepth = 32;

// Stops at a document that is too deep for the recursive functions of Json, or that repeats a key, of which the parser
// would silently keep the last. It is a pass of its own, because the parser's time is quadratic when it has a callback.
class StructureChecker final : public Json::json_sax_t {
 public:
  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool start_object(size_t /*size*/) override { return EnterLevel(); }
  bool start_array(size_t /*size*/) override { return EnterLevel(); }
  bool end_object() override { return LeaveLevel(); }
  bool end_array() override { return LeaveLevel(); }

  bool key(string_t& name) override {
    return keys_by_level_.back().insert(name).second || Fail(fmt::format("the field \"{:.100}\" is repeated", name));
  }

  bool parse_error(size_t /*position*/, const std::string& /*token*/, const Json::exception& exception) override {
    return Fail(exception.what());
  }

  [[nodiscard]] const std::string& error() const { return error_; }

 private:
  bool EnterLevel() {
    keys_by_level_.emplace_back();
    return keys_by_level_.size() <= kMaxJsonDepth || Fail(fmt::format("it exceeds {} levels", kMaxJsonDepth));
  }

  bool LeaveLevel() {
    keys_by_level_.pop_back();
    return true;
  }

  bool Fail(std::string error) {
    error_ = std::move(error);
    return false;
  }

  std::vector<std::set<std::string>> keys_by_level_;
  std::string error_;
};

bool LacksValue(const Json& value) {
  return value.is_null() || (value.is_string() && value.get_ref<const std::string&>().empty());
}

}  // namespace

Result<> CheckKnownName(std::string_view kind, const std::string& name, std::span<const std::string> known_names) {
  if (std::ranges::count(known_names, name) > 0) return {};
  return MakeError(ErrorCode::kInvalidArgument, "unknown {} \"{:.100}\"; this request accepts {}", kind, name,
                   known_names.empty() ? "none" : fmt::to_string(fmt::join(known_names, ", ")));
}

Result<Json> ParseJsonObject(std::string_view text, const std::vector<std::string>& known_fields) {
  if (text.empty()) return Json::object();
  if (StructureChecker checker; !Json::sax_parse(text, &checker))
    return MakeError(ErrorCode::kInvalidArgument, "invalid JSON in the request body: {:.300}", checker.error());
  Json object = Json::parse(text);
  if (!object.is_object()) return MakeError(ErrorCode::kInvalidArgument, "the request body must be a JSON object");
  for (const auto& field : object.items()) {
    if (const auto known = CheckKnownName("field", field.key(), known_fields); !known) return ForwardError(known);
    if (LacksValue(field.value())) {
      return MakeError(ErrorCode::kInvalidArgument, "the field \"{}\" is {}; give it a value, or omit it", field.key(),
                       field.value().is_null() ? "null" : "empty");
    }
  }
  return object;
}

void EraseFieldsWithoutValue(Json& object) {
  if (object.is_object())
    std::erase_if(object.get_ref<Json::object_t&>(), [](const auto& field) { return LacksValue(field.second); });
}

}  // namespace stripecast
