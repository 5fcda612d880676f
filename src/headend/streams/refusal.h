#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace stripecast {

// What a group can be short of. kStartRate is the rate at which a crowd may start one title.
enum class Resource : uint8_t { kLink, kDisk, kCpu, kStartRate };

inline constexpr auto kResourceNames = std::to_array<std::string_view>({"link", "disk", "cpu", "start_rate"});

inline std::string_view GetResourceName(Resource resource) { return kResourceNames.at(std::to_underlying(resource)); }

struct Refusal {
  Resource resource = Resource::kLink;
  Duration retry_delay{};
};

// Returns a kResourceExhausted error whose message is `reason`, followed by the fields of `refusal`.
std::unexpected<Error> MakeRefusalError(const Refusal& refusal, std::string_view reason);

// Returns the argument of MakeRefusalError, which may have run on another head-end, or nothing for any other error.
std::optional<Refusal> ParseRefusalError(const Error& error);

}  // namespace stripecast
