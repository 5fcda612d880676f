#pragma once

#include "tools/load/history_writer.h"
#include "tools/load/http/fetch_policy.h"

namespace stripecast {

// What the requests of one player share. The referents outlive them.
struct FetchContext {
  ConnectionPool& pool;
  FetchPolicy& policy;
  const SessionLog& log;

  // Handles an `attempt` that got no response or a 5xx status, and returns the delay before the next.
  Duration RecordFailure(std::string_view operation, const FetchAttempt& attempt, const Result<HttpResponse>& response,
                         FetchState& state) const;
};

struct DownloadSink {
  std::function<void(ByteSpan)> append_bytes;
  std::function<void()> discard_bytes;  // The next bytes are the start of the file again.
};

struct DownloadSummary {
  uint64_t byte_count = 0;
  uint64_t gateway_byte_count = 0;
  Duration duration{};  // Of all attempts.
};

// Gets one file. It repeats the request after a failure or a 5xx status, without limit, as the FetchPolicy decides. Any
// other status but 200 and 206 is a kPermissionDenied error. Destruction cancels it, also from inside `done`.
class Download {
 public:
  Download(FetchContext context, std::string target, FileLocation location, DownloadSink sink,
           Completion<DownloadSummary> done);

 private:
  void StartAttempt();
  void HandleBody(unsigned status, ByteSpan bytes);
  void HandleResponse(const Result<HttpResponse>& response);
  void DiscardBytes();

  FetchContext context_;
  std::string target_;
  FetchState state_;
  DownloadSink sink_;
  Completion<DownloadSummary> done_;
  TimePoint start_time_;
  DownloadSummary summary_;
  FetchAttempt attempt_;
  bool has_attempt_bytes_ = false;
  std::unique_ptr<HttpExchange> exchange_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace stripecast
