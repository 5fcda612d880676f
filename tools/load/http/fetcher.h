#pragma once

#include "tools/load/history_writer.h"
#include "tools/load/http/server_selector.h"

namespace stripecast {

// What the requests of one player share. The referents outlive them.
struct FetchContext {
  ConnectionPool& pool;
  ServerSelector& servers;
  const SessionLog& log;
};

struct FileRequest {
  enum class Kind : uint8_t { kPlaylist, kInitSegment, kVideoSegment, kAudioSegment, kReport, kLastReport };

  [[nodiscard]] bool IsSegment() const { return kind == Kind::kVideoSegment || kind == Kind::kAudioSegment; }
  // Returns the request of one attempt at `attempt_target`.
  [[nodiscard]] HttpRequest CreateHttpRequest(std::string attempt_target) const {
    if (!create_body) return {.target = std::move(attempt_target)};
    return {.method = "POST", .target = std::move(attempt_target), .body = create_body()};
  }

  Kind kind = Kind::kPlaylist;
  std::string target;
  FileLocation location;
  std::optional<Duration> lead;              // Until a segment plays. The first of a start or seek has none.
  std::string next_target;                   // Of the segment after such a first one, if any.
  std::function<std::string()> create_body;  // Of a report; called for each attempt.
};

struct DownloadSink {
  std::function<void(ByteSpan)> append_bytes = [](ByteSpan /*bytes*/) {};
  std::function<void()> discard_bytes = [] {};  // The next bytes are the start of the file again.
};

// Returns a sink that collects the file in `text`.
inline DownloadSink CreateTextSink(const std::shared_ptr<std::string>& text) {
  return {[text](ByteSpan bytes) { *text += AsText(bytes); }, [text] { text->clear(); }};
}

struct DownloadSummary {
  uint64_t byte_count = 0;
  uint64_t gateway_byte_count = 0;
  bool is_reconstructed = false;
  Duration duration{};  // What the player's bandwidth estimate counts.
};

// Destruction cancels the request, also from inside its completion.
class Download {
 public:
  virtual ~Download() = default;
};

// How one player gets its files and sends its reports.
class Fetcher {
 public:
  virtual ~Fetcher() = default;
  // Repeats a failed request without limit, but a kLastReport only a few times. A status that no repetition would
  // change is a kPermissionDenied error. The fetcher must outlive the result.
  virtual std::unique_ptr<Download> FetchFile(FileRequest request, DownloadSink sink,
                                              Completion<DownloadSummary> done) = 0;
};

// Returns the fetcher of `http_default`.
std::unique_ptr<Fetcher> CreateDefaultFetcher(FetchContext context);

// Returns the kPermissionDenied error for a `response` to a request for `target`.
Error DescribeRejection(std::string_view target, const HttpResponse& response);

// Records in `log` that a request is repeated because of `response`, which is an error or has an error status.
void RecordRetry(const SessionLog& log, const HttpServerAddress& server, const Result<HttpResponse>& response);

}  // namespace stripecast
