#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json_fwd.hpp>

#include "base/result.h"

namespace stripecast {

// The JSON form of a message in the HTTP API. Unlike Protocol Buffers' own mapping, `fixed64` fields are 16 hexadecimal
// digits and other integers are numbers. Supports message, string, bool, double, uint32, uint64, int64 and fixed64
// fields, and singular enums, which are their names in lower case. An absent message or `optional` field is null.
nlohmann::json ConvertMessageToJson(const google::protobuf::Message& message);

// A server rejects unknown keys in a request. A client ignores those of a later version's response.
enum class UnknownKeys : uint8_t { kReject, kIgnore };

// Fails with kInvalidArgument, naming the key, if a value has the wrong type or range.
Result<> ParseMessageFromJson(const nlohmann::json& object, google::protobuf::Message& message,
                              UnknownKeys unknown_keys = UnknownKeys::kReject);

// Returns the keys of the JSON form of `message`.
std::vector<std::string> ListFieldNames(const google::protobuf::Message& message);

}  // namespace stripecast
