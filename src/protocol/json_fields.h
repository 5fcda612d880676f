#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/api_error.h"

namespace stripecast {

// Parses a request body in linear time. An empty `text` is an empty object. Anything but an object whose keys are all
// in `known_fields` is kInvalidArgument. So is a field that is repeated, null or an empty text: a caller that lacks a
// value sends those, and taking them for an absent restriction would grant more than it asked for.
Result<Json> ParseJsonObject(std::string_view text, const std::vector<std::string>& known_fields);

// Makes a request body of `object`, in which null and an empty text stand for an absent field, as in a message.
void EraseFieldsWithoutValue(Json& object);

// Fails with kInvalidArgument unless `name` is in `known_names`. `kind` is what the message calls it, such as "field".
Result<> CheckKnownName(std::string_view kind, const std::string& name, std::span<const std::string> known_names);

// Returns the member `key` of `object`, or `default_value` if it is absent or null. A missing member without a default,
// a wrong type and an integer outside the range of T are kInvalidArgument errors that name `key`.
template <typename T>
Result<T> GetJsonField(const Json& object, const std::string& key, std::optional<T> default_value = std::nullopt) {
  const auto field = object.find(key);
  if (field == object.end() || field->is_null()) {
    if (default_value) return std::move(*default_value);
    return MakeError(ErrorCode::kInvalidArgument, "the field \"{}\" is required", key);
  }
  if constexpr (std::is_integral_v<T> && !std::is_same_v<T, bool>) {
    const bool is_in_range = field->is_number_unsigned()
                                 ? std::in_range<T>(field->get<uint64_t>())
                                 : field->is_number_integer() && std::in_range<T>(field->get<int64_t>());
    if (!is_in_range) {
      return MakeError(ErrorCode::kInvalidArgument, "the field \"{}\" must be an integer from {} to {}", key,
                       std::numeric_limits<T>::min(), std::numeric_limits<T>::max());
    }
  }
  try {
    return field->get<T>();
  } catch (const Json::exception&) {
    return MakeError(ErrorCode::kInvalidArgument, "the field \"{}\" has the wrong type ({})", key, field->type_name());
  }
}

}  // namespace stripecast
