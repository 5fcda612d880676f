#pragma once

#include <source_location>

#include "base/buffer.h"

namespace stripecast {

// Defined by each fuzz target.
void TestInput(ByteSpan input);

// Aborts unless `holds`.
void CheckProperty(bool holds, std::source_location location = std::source_location::current());

}  // namespace stripecast
