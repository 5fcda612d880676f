#include "io/http/http_connection.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/quote.h"

namespace stripecast {
namespace {

namespace http = boost::beast::http;

constexpr size_t kReadLength = size_t{64} << 10;
constexpr int kMaxReadsPerCall = 4;
constexpr size_t kUsualHeadLength = 512;

bool HasLineBreak(std::string_view text) { return text.contains('\r') || text.contains('\n'); }

template <bool kIsRequest>
bool IsComplete(const HttpParser<kIsRequest>& parser) {
  return parser.eager() ? parser.is_done() : parser.is_header_done();
}

// Returns the part of `input` that `parser` has not consumed. `header_length` counts the consumed bytes of the header.
// The parser limits neither a header that arrives in parts, nor a chunk header or trailer, and throws if a field has
// 64 KiB. It therefore never sees more bytes at once than the limit leaves.
template <bool kIsRequest>
Result<std::string_view> ParseInput(HttpParser<kIsRequest>& parser, std::string_view input, size_t& header_length) {
  while (!input.empty() && !IsComplete(parser)) {
    if (!parser.got_some() || parser.is_header_done()) header_length = 0;
    const size_t max_length = kMaxHttpHeaderLength - header_length;
    boost::beast::error_code error;
    // A buffer that is made of an empty string_view has a null pointer, to which the parser adds offsets.
    const size_t consumed_length =
        parser.put(boost::asio::buffer(input.data(), std::min(input.size(), max_length)), error);
    header_length += consumed_length;
    input.remove_prefix(consumed_length);
    if (error == http::error::need_more) {
      if (consumed_length > 0) continue;
      if (input.size() < max_length) break;
      error = http::error::header_limit;
    }
    if (error) {
      const bool is_too_large = error == http::error::header_limit || error == http::error::body_limit;
      return MakeError(is_too_large ? ErrorCode::kResourceExhausted : ErrorCode::kInvalidArgument,
                       "invalid HTTP message: {}", error.message());
    }
  }
  return input;
}

}  // namespace

template <bool kIsRequest>
Result<bool> HttpConnection::ReadMessage(HttpParser<kIsRequest>& parser) {
  parser.header_limit(kMaxHttpHeaderLength);
  std::array<uint8_t, kReadLength> storage;  // NOLINT(*-member-init): filled by Read.
  std::string_view received;
  for (int read_count = 0;; ++read_count) {
    const auto remainder =
        ParseInput(parser, input_.empty() ? received : std::string_view(input_.append(received)), header_length_);
    if (!remainder) return ForwardError(remainder);
    input_ = std::string(*remainder);
    if (IsComplete(parser)) return true;
    if (read_count == kMaxReadsPerCall || (read_count > 0 && received.size() < storage.size())) return false;

    const auto count = connection_->Read(std::array{MutableByteSpan(storage)});
    if (!count && parser.is_header_done() && parser.need_eof()) return true;
    if (!count) return ForwardError(count);
    if (*count == 0) return false;
    received = AsText(ByteSpan(storage).first(*count));
  }
}

template Result<bool> HttpConnection::ReadMessage(HttpParser<true>& parser);
template Result<bool> HttpConnection::ReadMessage(HttpParser<false>& parser);

Result<bool> HttpConnection::ReadAhead() {
  std::array<uint8_t, kMaxHttpHeaderLength> storage;  // NOLINT(*-member-init): filled by Read.
  if (input_.size() >= storage.size()) return false;
  const auto count = connection_->Read(std::array{MutableByteSpan(storage).first(storage.size() - input_.size())});
  if (!count) return ForwardError(count);
  input_ += AsText(ByteSpan(storage).first(*count));
  return input_.size() < kMaxHttpHeaderLength;
}

void HttpConnection::SetOutput(std::string_view head, std::vector<Buffer> body_parts) {
  output_ = std::move(body_parts);
  output_.insert(output_.begin(), Buffer::CopyFrom(AsBytes(head)));
}

size_t HttpConnection::GetOutputLength() const {
  size_t length = 0;
  for (const Buffer& buffer : output_) length += buffer.size();
  return length;
}

Result<bool> HttpConnection::FlushOutput(WriteThread thread) {
  while (!output_.empty()) {
    const auto batch = std::span(output_).first(std::min(output_.size(), kMaxWriteBufferCount));
    std::array<ByteSpan, kMaxWriteBufferCount> sources;
    std::ranges::transform(batch, sources.begin(), &Buffer::span);
    auto count = thread == WriteThread::kAny ? connection_->WriteBuffers(batch)
                                             : connection_->Write(std::span(sources).first(batch.size()));
    if (!count) return ForwardError(count);
    for (Buffer& buffer : batch) {
      if (*count < buffer.size()) {
        buffer = buffer.Slice(*count, buffer.size() - *count);
        std::erase_if(output_, std::mem_fn(&Buffer::empty));
        return false;
      }
      *count -= std::exchange(buffer, {}).size();
    }
    std::erase_if(output_, std::mem_fn(&Buffer::empty));
  }
  return true;
}

Result<std::string> FormatHttpHead(std::string_view start_line, const StringMap& headers,
                                   std::optional<size_t> content_length) {
  if (HasLineBreak(start_line))
    return MakeError(ErrorCode::kInvalidArgument, "the HTTP request target contains a line break");
  std::string head;
  head.reserve(kUsualHeadLength);
  head.append(start_line).append("\r\n");
  for (const auto& [name, value] : headers) {
    if (HasLineBreak(name) || HasLineBreak(value)) {
      return MakeError(ErrorCode::kInvalidArgument, "the HTTP header {} contains a line break", QuoteText(name));
    }
    if (name != "content-length" && name != "transfer-encoding")
      head.append(name).append(": ").append(value).append("\r\n");
  }
  if (content_length) head.append("content-length: ").append(std::to_string(*content_length)).append("\r\n");
  head.append("\r\n");
  return head;
}

StringMap ToHeaderMap(const http::fields& fields) {
  StringMap headers;
  for (const auto& field : fields) {
    std::string& value = headers[absl::AsciiStrToLower(std::string(field.name_string()))];
    value += value.empty() ? "" : ", ";
    value += field.value();
  }
  return headers;
}

}  // namespace stripecast
