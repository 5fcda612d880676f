#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/proto_json.h"

namespace stripecast {

// A query parameter that a route accepts. A caller that lacks a value, such as a script with an unset variable, sends
// an empty one, and taking that for an absent restriction would widen the request. So a value must not be empty, and a
// handler may take an empty text for an absent parameter.
struct QueryParameter {
  // NOLINTNEXTLINE(*-explicit-*): most parameters have only a name.
  QueryParameter(const char* parameter_name) : name(parameter_name) {}

  static QueryParameter MakeChoice(const char* name, std::vector<std::string> values);
  static QueryParameter MakeBoolean(const char* name) { return MakeChoice(name, {"true", "false"}); }
  // For a search text or a position in a sorted list, whose empty value is an ordinary one.
  static QueryParameter MakePossiblyEmpty(const char* name);

  std::string name;
  std::vector<std::string> valid_values;  // If there are none, the handler validates the text.
  bool may_be_empty = false;
};

// Fails with kInvalidArgument if the query of the request target `target` repeats one of `parameters`, or gives it an
// invalid value.
Result<> CheckQueryParameters(std::string_view target, std::span<const QueryParameter> parameters,
                              UnknownKeys unknown_names);

}  // namespace stripecast
