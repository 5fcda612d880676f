#include "tools/load/http/loader.h"

#include "tools/load/http/track_client.h"

// Follows web/loader/file_loader.ts.
namespace stripecast {
namespace {

constexpr Duration kMaxWithholding = 4s;

// The transfer of a segment, which may begin before the player asks for it.
class SegmentTransfer {
 public:
  SegmentTransfer(FetchContext context, TrackClient& track, const FileRequest& request)
      : target_(request.target),
        transfer_(context, PlanTransfer(track, request),
                  {std::bind_front(&SegmentTransfer::AppendBytes, this), [this] { sink_.discard_bytes(); }},
                  [this, &track](const Result<DownloadSummary>& result) {
                    if (result) track.RecordCompletion(transfer_);
                    result_ = result;
                    if (on_change) on_change();
                  }) {}

  [[nodiscard]] const std::string& target() const { return target_; }
  [[nodiscard]] const Transfer& transfer() const { return transfer_; }
  [[nodiscard]] const std::optional<Result<DownloadSummary>>& result() const { return result_; }

  // Passes on the bytes so far, and all later ones.
  void SetSink(DownloadSink sink) {
    sink_ = std::move(sink);
    sink_.append_bytes(AsBytes(*std::exchange(prefetched_bytes_, nullptr)));
  }

  // Runs after each piece of the body and at the end. It must not destroy this object.
  std::function<void()> on_change;
  // See TransferRequest::on_failover.
  std::function<void()> on_failover;

 private:
  TransferRequest PlanTransfer(TrackClient& track, const FileRequest& segment) {
    TransferRequest request = track.PlanTransfer(segment);
    request.on_failover = [this] {
      if (on_failover) on_failover();
    };
    return request;
  }

  void AppendBytes(ByteSpan bytes) {
    sink_.append_bytes(bytes);
    if (on_change) on_change();
  }

  std::string target_;
  std::shared_ptr<std::string> prefetched_bytes_ = std::make_shared<std::string>();
  DownloadSink sink_ = CreateTextSink(prefetched_bytes_);
  std::optional<Result<DownloadSummary>> result_;
  Transfer transfer_;
};

class SegmentDownload final : public Download {
 public:
  // `prefetch` holds that of the segment's kind, if any.
  SegmentDownload(GatewayClient& gateways, TrackClient& track, std::unique_ptr<SegmentTransfer>& prefetch,
                  FileRequest request, DownloadSink sink, Completion<DownloadSummary> done)
      : gateways_(gateways), track_(track), prefetch_(prefetch), request_(std::move(request)), done_(std::move(done)) {
    track.AwaitMap(lifetime_.Bind([this, sink = std::move(sink)](const Result<>& map) {
      map ? StartTransfer(sink) : std::exchange(done_, nullptr)(ForwardError(map));
    }));
  }

 private:
  void StartTransfer(const DownloadSink& sink) {
    first_ = std::move(prefetch_);
    if (!first_ || first_->target() != request_.target)
      first_ = std::make_unique<SegmentTransfer>(gateways_.context(), track_, request_);
    first_->SetSink(sink);
    first_->on_change = [this] {
      if (first_->result()) timer_->StartAt(request_.lead ? loop_.Now() : track_.earliest_start_time());
    };
    first_->on_change();
  }

  void HandleTimer() {
    if (!second_ && NeedsWithholding()) return WithholdFirstSegment();
    if (second_ && second_->result().value_or(DownloadSummary())) {
      second_->on_change = second_->on_failover = nullptr;
      prefetch_ = std::move(second_);
    }
    std::exchange(done_, nullptr)(*first_->result());
  }

  [[nodiscard]] Duration PredictSecondTransfer(uint64_t loaded_bytes) const {
    const double remaining_bytes =
        static_cast<double>(track_.GetExpectedLength(request_.location.unit + 1)) - static_cast<double>(loaded_bytes);
    return FromSeconds(remaining_bytes / gateways_.downlink().GetBytesPerSecond());
  }

  // A start or seek of this player is at the start of a unit.
  [[nodiscard]] bool CanSecondSurviveFailover(uint64_t loaded_bytes, bool is_failover_running = false) const {
    const Duration latency = loaded_bytes == 0 ? first_->transfer().latency() : 0s;
    const Duration slack = kFailoverSlack - (is_failover_running ? kSilenceTimeout : 0ms);
    return latency + PredictSecondTransfer(loaded_bytes) + slack <= kGeneratedUnitDuration;
  }

  [[nodiscard]] bool NeedsWithholding() const {
    return *first_->result() && !request_.lead && !request_.next_target.empty() &&
           PredictSecondTransfer(0) < kGeneratedUnitDuration && !CanSecondSurviveFailover(0);
  }

  void WithholdFirstSegment() {
    const FileRequest second = {.kind = request_.kind,
                                .target = request_.next_target,
                                .location = {request_.location.track, request_.location.unit + 1},
                                .lead = kGeneratedUnitDuration};
    second_ = std::make_unique<SegmentTransfer>(gateways_.context(), track_, second);
    second_->on_change = [this] {
      if (second_->result() || CanSecondSurviveFailover(second_->transfer().byte_count())) timer_->StartAt(loop_.Now());
    };
    second_->on_failover = [this] {
      if (CanSecondSurviveFailover(second_->transfer().byte_count(), /*is_failover_running=*/true))
        timer_->StartAt(loop_.Now());
    };
    timer_->StartAfter(kMaxWithholding);
  }

  GatewayClient& gateways_;
  EventLoop& loop_ = gateways_.context().pool.loop();
  TrackClient& track_;
  std::unique_ptr<SegmentTransfer>& prefetch_;
  FileRequest request_;
  Completion<DownloadSummary> done_;
  std::unique_ptr<SegmentTransfer> first_;
  std::unique_ptr<SegmentTransfer> second_;  // While the first is withheld.
  std::unique_ptr<Timer> timer_ = loop_.CreateTimer([this] { HandleTimer(); });
  Lifetime lifetime_;
};

class Loader final : public Fetcher {
 public:
  Loader(FetchContext context, bool has_playback, Duration silence_timeout)
      : gateways_(context, has_playback, silence_timeout) {}

  std::unique_ptr<Download> FetchFile(FileRequest request, DownloadSink sink,
                                      Completion<DownloadSummary> done) override {
    if (request.kind == FileRequest::Kind::kInitSegment) OpenTrack(request);
    if (!request.IsSegment()) {
      return std::make_unique<Transfer>(gateways_.context(), gateways_.PlanTransfer(request), std::move(sink),
                                        std::move(done));
    }
    TrackClient& track = OpenTrack(request);
    std::unique_ptr<SegmentTransfer>& prefetch = prefetches_[request.kind];
    return std::make_unique<SegmentDownload>(gateways_, track, prefetch, std::move(request), std::move(sink),
                                             std::move(done));
  }

 private:
  TrackClient& OpenTrack(const FileRequest& file) {
    const std::string directory = file.target.substr(0, file.target.rfind('/') + 1);
    return tracks_.try_emplace(file.location.track, gateways_, nodes_, directory).first->second;
  }

  GatewayClient gateways_;
  NodeState nodes_;
  std::map<GeneratedTrack, TrackClient> tracks_;
  std::map<FileRequest::Kind, std::unique_ptr<SegmentTransfer>> prefetches_;
};

}  // namespace

std::unique_ptr<Fetcher> CreateLoader(FetchContext context, bool has_playback, Duration silence_timeout) {
  return std::make_unique<Loader>(context, has_playback, silence_timeout);
}

}  // namespace stripecast
