#pragma once

#include "tools/load/http/fetcher.h"
#include "tools/load/http/transfer_policy.h"

namespace stripecast {

struct TransferRequest {
  TransferGoal goal;
  std::function<std::vector<Source>()> list_sources;
  std::function<HttpRequest(const Source&)> create_request;
  // Sees the head of every response, and returns whether its error status ends the transfer.
  std::function<bool(const Source&, const HttpResponse&)> handle_response;
  std::function<void(const Source&)> on_suspected;
  // Runs when another source is asked for the remainder of a response that has begun. It must not destroy the transfer.
  std::function<void()> on_failover;
  bool is_resumable = false;
  uint32_t max_attempt_count = UINT32_MAX;
  UnitIndex unit = 0;  // For the history.
};

// Carries out the decisions of a TransferPolicy, as web/loader/transfer.ts does. It does not end after 30 s of silence,
// because a library would then repeat the request.
class Transfer final : public Download {
 public:
  // `sink` must not destroy the transfer.
  Transfer(FetchContext context, TransferRequest request, DownloadSink sink, Completion<DownloadSummary> done);

  [[nodiscard]] uint64_t byte_count() const { return summary_.byte_count; }
  [[nodiscard]] TimePoint start_time() const { return start_time_; }
  [[nodiscard]] Duration latency() const { return latency_; }
  // For which the bytes were under way.
  [[nodiscard]] Duration GetTransferTime() const;
  // Requires a byte.
  [[nodiscard]] const Source& last_source() const { return sender_->source; }

 private:
  void HandleTimer();
  void StartAttempt();
  void HandleBody(const Attempt& attempt, TimePoint start_time, const HttpResponse& head, ByteSpan bytes);
  void HandleResponse(const Attempt& attempt, const std::string& target, const Result<HttpResponse>& response);
  void Finish(Result<DownloadSummary> result);

  FetchContext context_;
  EventLoop& loop_ = context_.pool.loop();
  TransferRequest request_;
  DownloadSink sink_;
  Completion<DownloadSummary> done_;
  TransferPolicy policy_{request_.goal, request_.list_sources};
  std::map<uint32_t, std::unique_ptr<HttpExchange>> exchanges_;  // By attempt number.
  uint32_t attempt_count_ = 0;
  std::optional<Attempt> sender_;
  TimePoint start_time_ = loop_.Now();
  TimePoint last_byte_time_;
  Duration latency_{};
  // Of all reads but the first of each sender, whose start is not observable.
  uint64_t timed_byte_count_ = 0;
  Duration timed_duration_{};
  DownloadSummary summary_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
