#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"

namespace stripecast {

// The bytes [begin, end) of a response's body.
struct BodyRange {
  size_t begin = 0;
  size_t end = 0;
  bool operator==(const BodyRange&) const = default;
};

// The one range of a Range header: "FIRST-", "FIRST-LAST", or "-LAST" for that many final bytes.
struct RangeHeader {
  // Returns nullopt for an empty header, another range unit and several ranges, which RFC 9110 lets a server ignore.
  // Fails with kInvalidArgument.
  static Result<std::optional<RangeHeader>> Parse(std::string_view header);

  // Returns the selected bytes of a body of `length`, or nullopt if there are none.
  [[nodiscard]] std::optional<BodyRange> Resolve(size_t length) const;

  std::optional<uint64_t> first;
  std::optional<uint64_t> last;
};

}  // namespace stripecast
