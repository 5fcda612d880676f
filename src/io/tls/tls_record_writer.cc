#include "io/tls/tls_record_writer.h"

#include <algorithm>

#include "io/tls/tls_record_cipher.h"

namespace stripecast {
namespace {

// Four offloaded TCP segments at an MTU of 1,500 bytes. A longer batch would end with an extra small packet.
constexpr size_t kBatchLength = size_t{4} * 45 * 1448;
constexpr size_t kContentAlignment = 64;

}  // namespace

MutableByteSpan GetTlsBatchBuffer() {
  thread_local Buffer buffer = Buffer::Allocate(kBatchLength + TlsRecordWriter::kMaxExpansion);
  return buffer.mutable_span();
}

Result<size_t> TlsRecordWriter::Write(Connection& connection, std::span<const ByteSpan> sources, SealFunction seal) {
  for (size_t total_count = 0;; total_count += std::exchange(sealed_length_, 0)) {
    const Buffer previous = std::exchange(unwritten_ciphertext_, {});
    const Result<ByteSpan> batch = previous.empty() ? SealBatch(sources, total_count, seal) : previous.span();
    if (!batch) return ForwardError(batch);
    if (batch->empty()) return total_count;
    const auto count = connection.Write(std::array{*batch});
    if (!count) return ForwardError(count);
    if (*count < batch->size()) {
      unwritten_ciphertext_ =
          previous.empty() ? Buffer::CopyFrom(batch->subspan(*count)) : previous.Slice(*count, batch->size() - *count);
      return total_count;
    }
  }
}

Result<ByteSpan> TlsRecordWriter::SealBatch(std::span<const ByteSpan> sources, size_t offset, SealFunction seal) {
  const MutableByteSpan batch = GetTlsBatchBuffer();
  size_t batch_length = 0;
  for (ByteSpan source : sources) {
    const size_t skipped_length = std::min(offset, source.size());
    offset -= skipped_length;
    for (source = source.subspan(skipped_length); !source.empty();) {
      const size_t room = kBatchLength - std::min(kBatchLength, batch_length + kTlsRecordOverhead);
      const ByteSpan content =
          source.first(std::min({source.size(), kMaxTlsContentLength, room - (room % kContentAlignment)}));
      if (content.empty()) return batch.first(batch_length);
      const auto length = seal(content, batch.subspan(batch_length));
      if (!length) return ForwardError(length);
      batch_length += *length;
      sealed_length_ += content.size();
      source = source.subspan(content.size());
    }
  }
  return batch.first(batch_length);
}

}  // namespace stripecast
