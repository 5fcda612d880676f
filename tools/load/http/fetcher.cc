#include "tools/load/http/fetcher.h"

namespace stripecast {
namespace {

constexpr Duration kIdleTimeout = 10s;
constexpr Duration kRetryDelay = 1s;
constexpr uint32_t kMaxLastReportAttemptCount = 3;

// Repeats the whole file at the next server, as players do by default.
class DefaultDownload final : public Download {
 public:
  DefaultDownload(FetchContext context, FileRequest request, DownloadSink sink, Completion<DownloadSummary> done)
      : context_(context), request_(std::move(request)), sink_(std::move(sink)), done_(std::move(done)) {
    StartAttempt();
  }

 private:
  void StartAttempt() {
    server_ = context_.servers.ListServers(request_.location).front();
    exchange_ = HttpExchange::Start(context_.pool, server_, request_.CreateHttpRequest(request_.target), kIdleTimeout,
                                    std::bind_front(&DefaultDownload::HandleBody, this),
                                    std::bind_front(&DefaultDownload::HandleResponse, this));
  }

  void HandleBody(const HttpResponse& /*head*/, ByteSpan bytes) {
    summary_.byte_count += bytes.size();
    if (server_->is_gateway) summary_.gateway_byte_count += bytes.size();
    sink_.append_bytes(bytes);
  }

  void HandleResponse(const Result<HttpResponse>& response) {
    const ServerHandle server = std::move(server_);
    if (response && response->status == 200) {
      summary_.duration = loop_.Now() - start_time_;
      return std::exchange(done_, nullptr)(summary_);
    }
    if (response && response->status < 500)
      return std::exchange(done_, nullptr)(std::unexpected(DescribeRejection(request_.target, *response)));
    if (request_.kind == FileRequest::Kind::kLastReport && ++failure_count_ == kMaxLastReportAttemptCount)
      return std::exchange(done_, nullptr)(MakeError(ErrorCode::kUnavailable, "no gateway has stored the report"));
    RecordRetry(context_.log, *server, response);
    context_.servers.AvoidServer(server);
    if (summary_.byte_count > 0)
      context_.log.RecordEvent("discard {} {} 0", request_.location.unit, summary_.byte_count);
    summary_ = {};
    sink_.discard_bytes();
    retry_timer_ = loop_.CreateTimer([this] { StartAttempt(); });
    retry_timer_->StartAfter(kRetryDelay);
  }

  FetchContext context_;
  EventLoop& loop_ = context_.pool.loop();
  FileRequest request_;
  DownloadSink sink_;
  Completion<DownloadSummary> done_;
  TimePoint start_time_ = loop_.Now();
  DownloadSummary summary_;
  uint32_t failure_count_ = 0;
  ServerHandle server_;
  std::unique_ptr<HttpExchange> exchange_;
  std::unique_ptr<Timer> retry_timer_;
};

class DefaultFetcher final : public Fetcher {
 public:
  explicit DefaultFetcher(FetchContext context) : context_(context) {}

  std::unique_ptr<Download> FetchFile(FileRequest request, DownloadSink sink,
                                      Completion<DownloadSummary> done) override {
    return std::make_unique<DefaultDownload>(context_, std::move(request), std::move(sink), std::move(done));
  }

 private:
  FetchContext context_;
};

}  // namespace

std::unique_ptr<Fetcher> CreateDefaultFetcher(FetchContext context) {
  return std::make_unique<DefaultFetcher>(context);
}

Error DescribeRejection(std::string_view target, const HttpResponse& response) {
  return {ErrorCode::kPermissionDenied,
          fmt::format("status {} for {}: {}", response.status, target.substr(target.rfind('/') + 1),
                      AsText(response.body.span()))};
}

void RecordRetry(const SessionLog& log, const HttpServerAddress& server, const Result<HttpResponse>& response) {
  log.RecordEvent("retry {} {}: {}", server.address, server.is_gateway ? "gateway" : "storage",
                  response ? fmt::format("error status {}", response->status) : response.error().message);
}

}  // namespace stripecast
