#include "protocol/proto_json.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/reflection.h>

#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "protocol/json_fields.h"

namespace stripecast {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;
using nlohmann::json;

enum class HexValue : uint64_t {};

template <typename T>
using Getter = T (Reflection::*)(const Message&, const FieldDescriptor*) const;
template <typename T>
using Setter = void (Reflection::*)(Message*, const FieldDescriptor*, T) const;

// Calls `visit` with the getter and the setter of the scalar `field`.
auto VisitAccessors(const FieldDescriptor& field, const auto& visit) {
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return visit(&Reflection::GetBool, &Reflection::SetBool);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return visit(&Reflection::GetDouble, &Reflection::SetDouble);
    case FieldDescriptor::CPPTYPE_UINT32:
      return visit(&Reflection::GetUInt32, &Reflection::SetUInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return visit(&Reflection::GetUInt64, &Reflection::SetUInt64);
    case FieldDescriptor::CPPTYPE_INT64:
      return visit(&Reflection::GetInt64, &Reflection::SetInt64);
    default:
      return visit(&Reflection::GetString, &Reflection::SetString);
  }
}

template <typename T>
json ConvertValue(const FieldDescriptor& field, const T& value) {
  if constexpr (std::is_same_v<T, uint64_t>) {
    if (field.type() == FieldDescriptor::TYPE_FIXED64) return FormatId(HexValue{value});
  }
  return value;
}

json ConvertField(const Message& message, const FieldDescriptor& field) {
  const Reflection& reflection = *message.GetReflection();
  if (field.has_presence() && !reflection.HasField(message, &field)) return {};
  if (field.enum_type() != nullptr) return absl::AsciiStrToLower(reflection.GetEnum(message, &field)->name());
  json array = json::array();
  if (field.message_type() == nullptr) {
    return VisitAccessors(field, [&]<typename T>(Getter<T> get, Setter<T>) {
      if (!field.is_repeated()) return ConvertValue(field, (reflection.*get)(message, &field));
      for (const T& value : reflection.GetRepeatedFieldRef<T>(message, &field)) array += ConvertValue(field, value);
      return array;
    });
  }
  if (!field.is_repeated()) return ConvertMessageToJson(reflection.GetMessage(message, &field));
  for (int i = 0; i < reflection.FieldSize(message, &field); ++i) {
    array += ConvertMessageToJson(reflection.GetRepeatedMessage(message, &field, i));
  }
  return array;
}

template <typename T>
std::optional<T> ParseValue(const FieldDescriptor& field, const json& value) {
  bool is_valid = false;
  if constexpr (std::is_same_v<T, bool>) {
    is_valid = value.is_boolean();
  } else if constexpr (std::is_integral_v<T>) {
    if (field.type() == FieldDescriptor::TYPE_FIXED64) {
      const auto id = ParseId<HexValue>(value.is_string() ? value.get<std::string>() : "");
      return id ? std::optional(static_cast<T>(*id)) : std::nullopt;
    }
    is_valid = value.is_number_unsigned() ? std::in_range<T>(value.get<uint64_t>())
                                          : value.is_number_integer() && std::in_range<T>(value.get<int64_t>());
  } else {
    is_valid = std::is_floating_point_v<T> ? value.is_number() : value.is_string();
  }
  return is_valid ? std::optional(value.get<T>()) : std::nullopt;
}

// Sets `field`, or appends to it if it is repeated.
Result<> ParseField(const json& value, const FieldDescriptor& field, Message& message, UnknownKeys unknown_keys) {
  const Reflection& reflection = *message.GetReflection();
  if (field.message_type() != nullptr) {
    return ParseMessageFromJson(
        value,
        field.is_repeated() ? *reflection.AddMessage(&message, &field) : *reflection.MutableMessage(&message, &field),
        unknown_keys);
  }
  if (field.enum_type() != nullptr) {
    const auto* enumerator =
        field.enum_type()->FindValueByName(absl::AsciiStrToUpper(value.is_string() ? value.get<std::string>() : ""));
    if (enumerator == nullptr) {
      return MakeError(ErrorCode::kInvalidArgument, "invalid \"{}\": expected a name such as \"{}\"", field.name(),
                       absl::AsciiStrToLower(field.enum_type()->value(0)->name()));
    }
    reflection.SetEnum(&message, &field, enumerator);
    return {};
  }
  return VisitAccessors(field, [&]<typename T>(Getter<T>, Setter<T> set) -> Result<> {
    const auto parsed = ParseValue<T>(field, value);
    if (!parsed) {
      return MakeError(ErrorCode::kInvalidArgument, "invalid \"{}\": expected a {}", field.name(), field.type_name());
    }
    if (field.is_repeated()) {
      reflection.GetMutableRepeatedFieldRef<T>(&message, &field).Add(*parsed);
    } else {
      (reflection.*set)(&message, &field, *parsed);
    }
    return {};
  });
}

}  // namespace

json ConvertMessageToJson(const Message& message) {
  json object = json::object();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const FieldDescriptor& field = *message.GetDescriptor()->field(i);
    object[field.name()] = ConvertField(message, field);
  }
  return object;
}

std::vector<std::string> ListFieldNames(const Message& message) {
  std::vector<std::string> names(message.GetDescriptor()->field_count());
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) names[i] = message.GetDescriptor()->field(i)->name();
  return names;
}

Result<> ParseMessageFromJson(const json& object, Message& message, UnknownKeys unknown_keys) {
  if (!object.is_object()) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid {}: expected a JSON object",
                     message.GetDescriptor()->name());
  }
  for (const auto& [key, value] : object.items()) {
    const FieldDescriptor* field = message.GetDescriptor()->FindFieldByName(key);
    if (field == nullptr && unknown_keys == UnknownKeys::kReject)
      return CheckKnownName("field", key, ListFieldNames(message));
    if (field == nullptr || value.is_null()) continue;
    if (!field->is_repeated()) {
      if (auto parsed = ParseField(value, *field, message, unknown_keys); !parsed) return parsed;
      continue;
    }
    if (!value.is_array()) return MakeError(ErrorCode::kInvalidArgument, "invalid \"{}\": expected an array", key);
    for (const json& element : value) {
      if (auto parsed = ParseField(element, *field, message, unknown_keys); !parsed) return parsed;
    }
  }
  return {};
}

}  // namespace stripecast
