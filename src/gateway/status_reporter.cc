#include "gateway/status_reporter.h"

#include "auth/credentials.h"
#include "gateway/playback/playback_metrics.h"
#include "protocol/experience.h"
#include "protocol/proto_json.h"

namespace stripecast {
namespace {

constexpr Duration kReportInterval = 1s;

}  // namespace

uint32_t StatusReporter::RecentIncrease::SampleCounter(const prometheus::Counter& counter, TimePoint now) {
  const double value = counter.Value();
  recent_count.Increment(now, static_cast<uint32_t>(value - std::exchange(last_value, value)));
  return recent_count.GetCount(now);
}

StatusReporter::StatusReporter(Runtime runtime, const KeyRing& keys, const GatewayOptions& options)
    : runtime_(runtime), keys_(keys), name_(options.name), timer_(runtime.loop.CreateTimer([this] { SendStatus(); })) {
  for (const std::string& url : options.headends) headends_.push_back(HeadendClient::Create(runtime, {url}, ""));
  SendStatus();
}

void StatusReporter::SendStatus() {
  timer_->StartAfter(kReportInterval);
  prometheus::Registry& metrics = runtime_.metrics;
  proto::GatewayStatus status;
  status.set_playback_count(static_cast<uint32_t>(GetPlaybackGauge(metrics).Value()));
  status.set_stalled_viewers(static_cast<uint32_t>(GetStalledViewerGauge(metrics).Value()));
  status.set_recent_stall_count(stalls_.SampleCounter(GetStallCounter(metrics), runtime_.loop.Now()));
  status.set_recent_refusal_count(refusals_.SampleCounter(GetLinkRefusalCounter(metrics), runtime_.loop.Now()));
  for (const auto& headend : headends_) {
    headend->SetToken(IssueToken(keys_, Role::kBackend));
    headend->Call({"PUT", "/v1/gateways/" + name_, ConvertMessageToJson(status), kReportInterval}, [](const auto&) {});
  }
}

}  // namespace stripecast
