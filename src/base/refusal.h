#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/time.h"

namespace stripecast {

// What a group can be short of. kStartRate is the rate at which a crowd may start one title.
// The numeric values cross the network; add new resources at the end.
enum class Resource : uint8_t { kLink, kDisk, kCpu, kStartRate };

inline constexpr auto kResourceNames = std::to_array<std::string_view>({"link", "disk", "cpu", "start_rate"});

inline std::string_view GetResourceName(Resource resource) { return kResourceNames.at(std::to_underlying(resource)); }

// Why a stream was not admitted.
struct Refusal {
  Resource resource = Resource::kLink;
  Duration retry_delay{};
  bool is_of_burst = false;  // The CPUs are busy with other starts, which does not last.
};

}  // namespace stripecast
