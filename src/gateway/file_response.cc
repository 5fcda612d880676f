#include "gateway/file_response.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <zlib.h>

#include "io/http/byte_range.h"
#include "protocol/api_error.h"

namespace stripecast {
namespace {

// A shorter file fits in a packet anyway.
constexpr size_t kMinCompressedLength = 256;
// A shorter file takes little time, and often has one playback's token.
constexpr size_t kMinCachedLength = 16 << 10;
constexpr size_t kMaxCacheLength = 16 << 20;

size_t CountBytes(std::span<const Buffer> parts) {
  size_t length = 0;
  for (const Buffer& part : parts) length += part.size();
  return length;
}

Buffer CompressWithGzip(const Buffer& input) {
  constexpr int kGzipWindowBits = 16 + MAX_WBITS;
  z_stream stream{};
  deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, kGzipWindowBits, /*memLevel=*/8, Z_DEFAULT_STRATEGY);
  Buffer output = Buffer::Allocate(deflateBound(&stream, input.size()));
  stream.next_in = Buffer(input).mutable_span().data();
  stream.avail_in = input.size();
  stream.next_out = output.mutable_span().data();
  stream.avail_out = output.size();
  deflate(&stream, Z_FINISH);
  deflateEnd(&stream);
  return Buffer::CopyFrom(output.span().first(stream.total_out));
}

std::string GetHeader(const StringMap& headers, std::string_view name) {
  const auto header = headers.find(name);
  return header == headers.end() ? std::string() : header->second;
}

bool AcceptsGzip(const StringMap& headers) {
  for (const absl::string_view entry :
       absl::StrSplit(absl::AsciiStrToLower(GetHeader(headers, "accept-encoding")), ',')) {
    const std::pair<absl::string_view, absl::string_view> parts = absl::StrSplit(entry, absl::MaxSplits(';', 1));
    if (absl::StripAsciiWhitespace(parts.first) != "gzip") continue;
    double weight = 0;
    return !absl::SimpleAtod(absl::StripPrefix(absl::StripAsciiWhitespace(parts.second), "q="), &weight) || weight > 0;
  }
  return false;
}

bool ListsEntityTag(const std::string& list, const std::string& tag, bool accepts_weak_tags) {
  for (absl::string_view entry : absl::StrSplit(list, ',')) {
    entry = absl::StripAsciiWhitespace(entry);
    if (entry == "*" || (accepts_weak_tags ? absl::StripPrefix(entry, "W/") : entry) == tag) return true;
  }
  return false;
}

std::vector<Buffer> SliceParts(std::span<const Buffer> parts, BodyRange range) {
  std::vector<Buffer> slices;
  for (size_t offset = 0; const Buffer& part : parts) {
    const size_t begin = std::max(range.begin, offset);
    const size_t end = std::min(range.end, offset + part.size());
    if (begin < end) slices.push_back(part.Slice(begin - offset, end - begin));
    offset += part.size();
  }
  return slices;
}

HttpResponse MakeErrorResponse(unsigned status, std::unexpected<Error> error) {
  HttpResponse response = EncodeApiResult(std::unexpected(ApiError{std::move(error.error())}));
  response.status = status;
  return response;
}

}  // namespace

Buffer GzipCache::Compress(std::span<const Buffer> parts, Checksum checksum) {
  const std::pair key(checksum, CountBytes(parts));
  if (const auto file = files_.find(key); file != files_.end()) return file->second;
  Buffer output = CompressWithGzip(Buffer::Concatenate(parts));
  if (key.second < kMinCachedLength) return output;
  if ((byte_count_ += output.size()) > kMaxCacheLength) {
    files_.clear();
    byte_count_ = output.size();
  }
  return files_[key] = std::move(output);
}

HttpResponse MakeFileResponse(const StringMap& headers, std::string content_type, std::vector<Buffer> body,
                              std::optional<uint64_t> entity_tag, GzipCache& gzip_cache) {
  HttpResponse response{.headers = {{"accept-ranges", "bytes"}}};
  Checksum checksum = 0;
  for (size_t index = 0; index < body.size() && !entity_tag; ++index)
    checksum = ComputeChecksum(body[index].span(), checksum);
  const bool is_text = !entity_tag && !content_type.ends_with("/mp4");
  if (is_text) response.headers["vary"] = "accept-encoding";
  // FFmpeg sends "bytes=0-" with every request, and other ranges refer to the bytes that their client already has.
  const bool is_compressed =
      is_text && !headers.contains("range") && CountBytes(body) >= kMinCompressedLength && AcceptsGzip(headers);
  const std::string tag = fmt::format("\"{:016x}{}\"", entity_tag.value_or(checksum), is_compressed ? "-gzip" : "");
  response.headers["etag"] = tag;

  if (headers.contains("if-match") && !ListsEntityTag(GetHeader(headers, "if-match"), tag, /*accepts_weak_tags=*/false))
    return MakeErrorResponse(
        412, MakeError(ErrorCode::kFailedPrecondition, "If-Match does not list the file's ETag {}", tag));
  if (ListsEntityTag(GetHeader(headers, "if-none-match"), tag, /*accepts_weak_tags=*/true)) {
    response.status = 304;
    return response;
  }

  response.headers["content-type"] = std::move(content_type);
  if (is_compressed) {
    response.headers["content-encoding"] = "gzip";
    body = {gzip_cache.Compress(body, checksum)};
  }
  const bool is_range_current = !headers.contains("if-range") || GetHeader(headers, "if-range") == tag;
  const auto header = RangeHeader::Parse(is_range_current ? GetHeader(headers, "range") : "");
  if (!header) return MakeErrorResponse(400, ForwardError(header));
  if (*header) {
    const size_t length = CountBytes(body);
    const std::optional<BodyRange> range = (*header)->Resolve(length);
    if (!range) {
      response = MakeErrorResponse(
          416, MakeError(ErrorCode::kInvalidArgument, "the Range selects none of the file's {} bytes", length));
      response.headers["content-range"] = fmt::format("bytes */{}", length);
      return response;
    }
    response.status = 206;
    response.headers["content-range"] = fmt::format("bytes {}-{}/{}", range->begin, range->end - 1, length);
    body = SliceParts(body, *range);
  }
  response.body_parts = std::move(body);
  return response;
}

}  // namespace stripecast
