#include "protocol/query_parameters.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/quote.h"
#include "io/http/request_target.h"
#include "protocol/json_fields.h"

namespace stripecast {
namespace {

Result<> CheckValue(const QueryParameter& parameter, const std::string& value) {
  if (value.empty() && !parameter.may_be_empty) {
    return MakeError(ErrorCode::kInvalidArgument, "the query parameter \"{}\" is empty; give it a value, or omit it",
                     parameter.name);
  }
  if (parameter.valid_values.empty() || std::ranges::count(parameter.valid_values, value) > 0) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the query parameter \"{}\" is {}; expected {}", parameter.name,
                   QuoteText(value.substr(0, 100)), fmt::join(parameter.valid_values, " or "));
}

}  // namespace

QueryParameter QueryParameter::MakeChoice(const char* name, std::vector<std::string> values) {
  QueryParameter parameter(name);
  parameter.valid_values = std::move(values);
  return parameter;
}

QueryParameter QueryParameter::MakePossiblyEmpty(const char* name) {
  QueryParameter parameter(name);
  parameter.may_be_empty = true;
  return parameter;
}

Result<> CheckQueryParameters(std::string_view target, std::span<const QueryParameter> parameters,
                              UnknownKeys unknown_names) {
  const size_t query_index = target.find('?');
  if (query_index == std::string_view::npos) return {};
  const auto query = ParseRequestTarget("/" + std::string(target.substr(query_index)));
  if (!query) return ForwardError(query);
  std::set<std::string_view> seen_names;
  for (const auto& [name, value] : query->parameters) {
    const auto parameter = std::ranges::find(parameters, name, &QueryParameter::name);
    if (parameter == parameters.end()) {
      // URL builders leave a "?" or "&" with nothing after it.
      if (unknown_names == UnknownKeys::kIgnore || (name.empty() && value.empty())) continue;
      std::vector<std::string> names(parameters.size());
      std::ranges::transform(parameters, names.begin(), &QueryParameter::name);
      return CheckKnownName("query parameter", name, names);
    }
    if (!seen_names.insert(name).second)
      return MakeError(ErrorCode::kInvalidArgument, "the query parameter \"{}\" is repeated", name);
    if (Result<> checked = CheckValue(*parameter, value); !checked) return checked;
  }
  return {};
}

}  // namespace stripecast
