#include "headend/cluster/gateway_registry.h"

#include "protocol/address.h"
#include "protocol/proto_json.h"

namespace stripecast {
namespace {

constexpr const char* kKeyPrefix = "gateways/";
constexpr Duration kHeartbeatTimeout = 5s;
constexpr Duration kReadInterval = 2s;
constexpr size_t kMaxGatewayCount = 1000;

}  // namespace

GatewayRegistry::GatewayRegistry(HeadendContext context, ViewPublisher& view)
    : context_(context),
      view_(view),
      loop_(context.runtime.loop),
      start_time_(loop_.Now()),
      timer_(loop_.CreateTimer([this] { ReadNames(); })) {
  context.api.AddRoute("PUT", {"/v1/gateways/{name}", ListFieldNames(proto::GatewayStatus())}, Role::kBackend,
                       std::bind_front(&GatewayRegistry::HandleHeartbeat, this));
  context.api.AddRoute("DELETE", "/v1/gateways/{name}", Role::kAdmin,
                       std::bind_front(&GatewayRegistry::RetireGateway, this));
  timer_->StartAfter(0s);
}

Json GatewayRegistry::DescribeGateways() const {
  Json entries = Json::array();
  TimePoint last_receive_time = TimePoint::min();
  for (const auto& [name, heartbeat] : gateways_)
    last_receive_time = std::max(last_receive_time, heartbeat.receive_time);
  const bool has_live_gateway =
      std::ranges::any_of(gateways_, [this](const auto& entry) { return IsLive(entry.first); });
  for (const auto& [name, heartbeat] : gateways_) {
    proto::GatewayStatus status = IsLive(name) ? heartbeat.status : proto::GatewayStatus();
    // No gateway can take these playbacks over or report their stalls, and none has lived long enough to do so.
    if (!has_live_gateway && last_receive_time - heartbeat.receive_time < kHeartbeatTimeout) {
      status.set_stalled_viewers(heartbeat.status.playback_count());
    }
    status.set_machine(heartbeat.status.machine().empty() ? name : heartbeat.status.machine());
    Json entry = ConvertMessageToJson(status);
    entry.update({{"name", name}, {"state", IsLive(name) ? "up" : "down"}});
    entries.push_back(std::move(entry));
  }
  return entries;
}

bool GatewayRegistry::IsLive(const std::string& name) const {
  return loop_.Now() - gateways_.at(name).receive_time < kHeartbeatTimeout;
}

void GatewayRegistry::HandleHeartbeat(const ApiCall& call) {
  const std::string name = call.GetParameter("name");
  if (const auto valid = ValidateServerName(name); !valid) return call.Fail(ForwardError(valid));
  proto::GatewayStatus status;
  if (const auto parsed = ParseMessageFromJson(call.body(), status); !parsed) return call.Fail(ForwardError(parsed));
  if (gateways_.size() >= kMaxGatewayCount && !gateways_.contains(name)) {
    return call.Fail(MakeError(ErrorCode::kFailedPrecondition, "cannot add {}: {} gateways are listed; retire some",
                               name, gateways_.size()));
  }
  if (const auto previous = gateways_.find(name); previous != gateways_.end()) {
    const proto::GatewayStatus& previous_status = previous->second.status;
    if (previous_status.instance_id() == status.instance_id()) {
      // A delayed heartbeat has an earlier sum.
      status.set_taken_over_mbit(std::max(status.taken_over_mbit(), previous_status.taken_over_mbit()));
      taken_over_mbit_ += status.taken_over_mbit() - previous_status.taken_over_mbit();
    } else if (previous_status.reserved_mbit() > 0) {
      if (former_processes_.size() < kMaxGatewayCount) former_processes_.push_back(previous->second.DescribeLoss());
      taken_over_mbit_ += status.taken_over_mbit();
    }
  }
  if (gateways_.insert_or_assign(name, Heartbeat{std::move(status), loop_.Now(), taken_over_mbit_}).second)
    timer_->StartAfter(0s);
  std::erase_if(former_processes_, [this](const LostGateway& process) {
    return loop_.Now() >= process.heartbeat_time + LostGateway::kPausedPlayerTimeout;
  });
  if (!IsLimitKnown()) return call.Reply({{"is_limit_known", false}});
  const std::optional<double> available_mbit = ComputeAvailableMbit();
  call.Reply(available_mbit ? Json{{"available_mbit", *available_mbit}} : Json::object());
}

bool GatewayRegistry::IsLimitKnown() const {
  const auto has_reported = [](const auto& entry) { return !entry.second.status.instance_id().empty(); };
  return loop_.Now() >= start_time_ + kHeartbeatTimeout ||
         (gateways_.size() > 1 && std::ranges::all_of(gateways_, has_reported));
}

std::optional<double> GatewayRegistry::ComputeAvailableMbit() const {
  std::vector<LostGateway> lost_gateways = former_processes_;
  double available_mbit = 0;
  double max_capacity_mbit = 0;
  bool keeps_reserve = gateways_.size() > 1;
  for (const auto& [name, heartbeat] : gateways_) {
    if (!IsLive(name) || heartbeat.status.capacity_mbit() == 0) {
      // The reserve is in use.
      keeps_reserve = false;
      if (!IsLive(name)) lost_gateways.push_back(heartbeat.DescribeLoss());
      continue;
    }
    available_mbit += heartbeat.status.capacity_mbit() - heartbeat.status.reserved_mbit();
    max_capacity_mbit = std::max(max_capacity_mbit, heartbeat.status.capacity_mbit());
  }
  const double takeover_mbit = ComputeTakeoverReserve(std::move(lost_gateways), taken_over_mbit_, loop_.Now());
  if (!keeps_reserve && takeover_mbit == 0) return std::nullopt;
  return available_mbit - takeover_mbit - (keeps_reserve ? max_capacity_mbit : 0);
}

void GatewayRegistry::RetireGateway(const ApiCall& call) {
  const std::string name = call.GetParameter("name");
  if (!gateways_.contains(name)) return call.Fail(MakeError(ErrorCode::kNotFound, "there is no gateway \"{}\"", name));
  if (IsLive(name)) {
    return call.Fail(MakeError(ErrorCode::kFailedPrecondition, "cannot retire {}: it is running; stop it first", name));
  }
  context_.store.Commit({.mutations = {{kKeyPrefix + name, std::nullopt}}},
                        lifetime_.Bind([this, call, name](const Result<Revision>& committed) {
                          if (!committed) return call.Fail(ForwardError(committed));
                          if (const auto entry = gateways_.extract(name))
                            former_processes_.push_back(entry.mapped().DescribeLoss());
                          call.Reply({{"message", name + " is retired"}});
                        }));
}

void GatewayRegistry::ReadNames() {
  context_.store.ReadAllPages(MakePrefixRange(kKeyPrefix), lifetime_.Bind([this](const Result<RangeResult>& keys) {
    timer_->StartAfter(kReadInterval);
    if (keys) ReconcileNames(*keys);
    view_.SetGatewayCount(gateways_.size());
  }));
}

void GatewayRegistry::ReconcileNames(const RangeResult& stored_keys) {
  std::set<std::string> stored_names;
  for (const KeyValue& entry : stored_keys.entries) stored_names.insert(entry.key.substr(std::strlen(kKeyPrefix)));
  // After a start of this process, each gateway has kHeartbeatTimeout for its first heartbeat.
  for (const std::string& name : stored_names) gateways_.try_emplace(name, Heartbeat{.receive_time = start_time_});
  std::erase_if(gateways_,
                [&](const auto& entry) { return !stored_names.contains(entry.first) && !IsLive(entry.first); });
  for (const auto& [name, heartbeat] : gateways_) {
    // The next read repeats a failed write.
    if (!stored_names.contains(name))
      context_.store.Commit({.mutations = {{kKeyPrefix + name, name}}}, [](const auto&) {});
  }
}

}  // namespace stripecast
