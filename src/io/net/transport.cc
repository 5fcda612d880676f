#include "io/net/transport.h"

#include <algorithm>
#include <array>

namespace stripecast {

Result<size_t> Connection::WriteBuffers(std::span<const Buffer> sources) {
  std::array<ByteSpan, kMaxWriteBufferCount> spans;
  std::ranges::transform(sources, spans.begin(), &Buffer::span);
  return Write(std::span(spans).first(sources.size()));
}

}  // namespace stripecast
