#pragma once

#include <fmt/format.h>

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace stripecast {

// Typed ids. Convert with `NodeId{value}` and `std::to_underlying(id)`. Zero means "none".
enum class NodeId : uint64_t {};     // The incarnation of a disk: a node that restarts empty has a new id.
enum class TitleId : uint64_t {};    // Stable across the versions of a title.
enum class ReplicaId : uint64_t {};  // One striped copy of one rendition, named by the attempt that wrote it.
enum class StreamId : uint64_t {};

using GroupIndex = uint32_t;
using SlotIndex = uint32_t;
using UnitIndex = uint32_t;
using StripeIndex = uint32_t;

// A set of slots: bit `i` is slot `i`.
using SlotMask = uint32_t;
constexpr SlotMask GetSlotBit(SlotIndex slot) { return SlotMask{1} << slot; }
constexpr bool HasSlot(SlotMask mask, SlotIndex slot) { return (mask & GetSlotBit(slot)) != 0; }

// Returns the text form of `id`: 16 hexadecimal digits.
template <typename Id>
std::string FormatId(Id id) {
  return fmt::format("{:016x}", std::to_underlying(id));
}

template <typename Id>
Result<Id> ParseId(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, 16);
  if (text.size() != 16 || error != std::errc() || end != text.end()) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid id \"{}\": expected 16 hexadecimal digits", text);
  }
  return Id{value};
}

}  // namespace stripecast
