#include "gateway/status_reporter.h"

#include "auth/credentials.h"
#include "gateway/playback/playback_metrics.h"
#include "protocol/experience.h"
#include "protocol/json_fields.h"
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

StatusReporter::StatusReporter(Runtime runtime, const KeyRing& keys, const GatewayOptions& options,
                               GatewayCapacity& capacity)
    : runtime_(runtime),
      keys_(keys),
      capacity_(capacity),
      name_(options.name),
      machine_(options.machine),
      instance_id_(fmt::format("{:016x}", runtime.loop.GenerateRandom())),
      timer_(runtime.loop.CreateTimer([this] { SendStatus(); })) {
  for (const std::string& url : options.headends) headends_.push_back(HeadendClient::Create(runtime, {url}, ""));
  capacity.SetClusterLimitRefresher([this](Callback<> done) {
    runtime_.loop.Post([this, done = std::move(done)]() mutable { RefreshLimit(std::move(done)); });
  });
  SendStatus();
}

void StatusReporter::RefreshLimit(Callback<> done) {
  waiters_.push_back(std::move(done));
  if (completed_status_id_ == sent_status_id_) SendStatus();
}

void StatusReporter::SendStatus() {
  timer_->StartAfter(kReportInterval);
  prometheus::Registry& metrics = runtime_.metrics;
  proto::GatewayStatus status;
  status.set_machine(machine_);
  status.set_instance_id(instance_id_);
  status.set_playback_count(static_cast<uint32_t>(GetPlaybackGauge(metrics).Value()));
  status.set_stalled_viewers(static_cast<uint32_t>(GetStalledViewerGauge(metrics).Value()));
  status.set_recent_stall_count(stalls_.SampleCounter(GetStallCounter(metrics), runtime_.loop.Now()));
  status.set_recent_refusal_count(refusals_.SampleCounter(GetLinkRefusalCounter(metrics), runtime_.loop.Now()));
  const GatewayCapacity::Status capacity = capacity_.GetStatus();
  status.set_capacity_mbit(capacity.capacity_mbit);
  status.set_reserved_mbit(capacity.reserved_mbit);
  status.set_limiting_resource(std::string(capacity.limiting_resource));
  status.set_paused_mbit(capacity.paused_mbit);
  status.set_taken_over_mbit(capacity.taken_over_mbit);
  const auto set_cluster_limit = [this, reserved_mbit = capacity.reserved_mbit, id = ++sent_status_id_,
                                  waiters = std::make_shared<std::vector<Callback<>>>(std::exchange(waiters_, {})),
                                  pending_count = std::make_shared<size_t>(headends_.size())](const ApiResult& answer) {
    const bool has_limit = answer && GetJsonField<bool>(*answer, "is_limit_known", true).value_or(true);
    if (has_limit && id >= completed_status_id_) {
      const auto available_mbit = GetJsonField<double>(*answer, "available_mbit");
      capacity_.SetClusterLimit(available_mbit ? std::optional(reserved_mbit + *available_mbit) : std::nullopt,
                                reserved_mbit);
    }
    if (--*pending_count > 0 && !has_limit) return;
    completed_status_id_ = std::max(completed_status_id_, id);
    for (Callback<>& waiter : std::exchange(*waiters, {})) waiter();
    if (!waiters_.empty() && completed_status_id_ == sent_status_id_) timer_->StartAfter(0s);
  };
  for (const auto& headend : headends_) {
    headend->SetToken(IssueToken(keys_, Role::kBackend));
    headend->Call({"PUT", "/v1/gateways/" + name_, ConvertMessageToJson(status), kReportInterval}, set_cluster_limit);
  }
}

}  // namespace stripecast
