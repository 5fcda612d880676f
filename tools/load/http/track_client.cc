#include "tools/load/http/track_client.h"

#include <absl/strings/numbers.h>

#include <bit>

#include "base/exceptions.h"
#include "protocol/api_error.h"

namespace stripecast {
namespace {

constexpr Duration kProbeTimeout = 1500ms;
constexpr Duration kMinMapLifetime = 1s;

// Returns 0 if the header is absent.
uint64_t GetNumericHeader(const HttpResponse& response, std::string_view name) {
  const auto header = response.headers.find(name);
  uint64_t value = 0;
  return header != response.headers.end() && absl::SimpleAtoi(header->second, &value) ? value : 0;
}

}  // namespace

TrackClient::TrackClient(GatewayClient& gateways, NodeState& nodes, std::string directory)
    : gateways_(gateways), nodes_(nodes), directory_(std::move(directory)) {
  if (gateways_.has_playback()) FetchMap();
}

void TrackClient::AwaitMap(Completion<void> done) {
  if (map_ || !gateways_.has_playback()) return done({});
  map_waiter_ = std::move(done);
  if (!map_transfer_) FetchMap();
}

void TrackClient::FetchMap() {
  map_expiry_time_ = TimePoint::max();
  const auto text = std::make_shared<std::string>();
  auto handle_map = [this, text](const Result<DownloadSummary>& transfer) {
    const Result<> adopted = transfer ? CatchError([&] { AdoptMap(*text); }) : ForwardError(transfer);
    map_expiry_time_ = loop_.Now() + kMinMapLifetime;
    map_transfer_.reset();
    if (map_waiter_) std::exchange(map_waiter_, nullptr)(adopted);
  };
  map_transfer_ = std::make_unique<Transfer>(context_, gateways_.PlanTransfer({.target = directory_ + "map.json"}),
                                             CreateTextSink(text), std::move(handle_map));
}

void TrackClient::AdoptMap(const std::string& text) {
  const Json json = Json::parse(text);
  SegmentMap map = {json.at("track"), json.at("unit_lengths")};
  if (const auto nodes = json.find("nodes"); nodes != json.end()) {
    nodes->at("ticket").get_to(map.ticket);
    nodes->at("group_version").get_to(map.group_version);
    nodes->at("parity_count").get_to(map.parity_count);
    nodes->at("holders").get_to(map.holders);
    nodes->at("alternates").get_to(map.alternates);
    for (const std::string url : nodes->at("node_urls")) {
      ServerHandle& server = nodes_.servers[url];
      if (!server) server = CreateServers({url}, /*is_gateway=*/false).front();
      if ((nodes->at("unavailable_slots").get<SlotMask>() & GetSlotBit(map.nodes.size())) != 0)
        nodes_.health.RecordHint(server, loop_.Now());
      map.nodes.push_back(server);
    }
  }
  if (UsesNodes() && !map.nodes.empty() && map.nodes.front() != map_->nodes.front()) nodes_.health.RecordNodeResponse();
  map_ = std::move(map);
}

uint64_t TrackClient::GetExpectedLength(UnitIndex unit) const {
  return map_ ? map_->unit_lengths.at(unit) : last_length_;
}

TransferRequest TrackClient::PlanTransfer(const FileRequest& segment) {
  const UnitIndex unit = segment.location.unit;
  TransferRequest request = gateways_.PlanTransfer(segment);
  request.goal.deadline = segment.lead.transform([this](Duration lead) { return loop_.Now() + lead; });
  request.goal.expected_length = GetExpectedLength(unit);
  if (!UsesNodes()) return request;

  // Each function passes the gateways' part on to the one that it replaces.
  request.list_sources = [this, unit, list_gateways = std::move(request.list_sources)] {
    std::vector<Source> sources = UsesNodes() ? ListNodeSources(unit) : std::vector<Source>();
    const auto is_trusted = [this](const Source& source) { return !nodes_.health.IsSuspected(source.server); };
    const std::vector<Source> gateways = list_gateways();
    sources.insert(std::ranges::stable_partition(sources, is_trusted).begin(), gateways.begin(), gateways.end());
    return sources;
  };
  request.create_request = [this, unit, deadline = request.goal.deadline,
                            ask_gateway = std::move(request.create_request)](const Source& source) {
    if (source.server->is_gateway) return ask_gateway(source);
    return HttpRequest{.target = FormatUnitTarget(unit, source.avoided_slots, deadline)};
  };
  request.handle_response = [this, is_final = std::move(request.handle_response)](const Source& source,
                                                                                  const HttpResponse& response) {
    if (!source.server->is_gateway) HandleNodeResponse(response);
    return source.server->is_gateway && is_final(source, response);
  };
  request.on_suspected = [this, request_time = loop_.Now(),
                          avoid_gateway = std::move(request.on_suspected)](const Source& source) {
    if (source.server->is_gateway) return avoid_gateway(source);
    if (nodes_.health.SuspectNode(source.server, request_time, loop_.Now()))
      context_.log.RecordEvent("exclude {} loader", source.slot);
    StartProbes();
  };
  StartProbes();
  return request;
}

void TrackClient::RecordCompletion(const Transfer& transfer) {
  last_length_ = transfer.byte_count();
  gateways_.downlink().RecordTransfer(transfer.byte_count(), transfer.GetTransferTime());
  if (!UsesNodes() || last_length_ == 0) return;
  nodes_.health.RecordCompletedUnit(transfer.last_source().server, transfer.start_time());
  if (transfer.last_source().server->is_gateway && loop_.Now() >= map_expiry_time_) FetchMap();
  if (nodes_.health.IsEveryNodeUnreachable()) gateways_.ConvertPlayback();
}

std::vector<Source> TrackClient::ListNodeSources(UnitIndex unit) const {
  const SlotIndex holder = map_->holders.at(unit);
  std::vector<Source> sources = {{map_->nodes.at(holder), Source::Role::kHolder, holder}};
  SlotMask asked_slots = GetSlotBit(holder);
  for (uint32_t rank = 0; rank < map_->parity_count; ++rank) {
    const SlotIndex slot = map_->alternates.at((unit * map_->parity_count) + rank);
    SlotMask avoided = asked_slots;
    for (SlotIndex other = 0; other < map_->nodes.size() && std::cmp_less(std::popcount(avoided), map_->parity_count);
         ++other) {
      if (other != slot && nodes_.health.IsSuspected(map_->nodes[other])) avoided |= GetSlotBit(other);
    }
    sources.push_back({map_->nodes.at(slot), Source::Role::kAlternate, slot, avoided});
    asked_slots |= GetSlotBit(slot);
  }
  return sources;
}

std::string TrackClient::FormatUnitTarget(UnitIndex unit, SlotMask avoided_slots,
                                          std::optional<TimePoint> deadline) const {
  std::string target = fmt::format("/units/{}/{}/{}", map_->ticket, map_->track, unit);
  if (deadline) target += fmt::format("?deadline_ms={}", std::max<int64_t>(0, (*deadline - loop_.Now()) / 1ms));
  if (avoided_slots != 0) target += fmt::format("{}avoid={}", deadline ? '&' : '?', avoided_slots);
  return target;
}

void TrackClient::HandleNodeResponse(const HttpResponse& response) {
  nodes_.health.RecordNodeResponse();
  if (const uint64_t delay_ms = GetNumericHeader(response, "stripecast-start-delay-ms"); delay_ms > 0)
    earliest_start_time_ = loop_.Now() + std::chrono::milliseconds(delay_ms);
  const bool is_outdated =
      response.status / 100 == 4 || GetNumericHeader(response, "stripecast-group-version") > map_->group_version;
  if (is_outdated && loop_.Now() >= map_expiry_time_) FetchMap();
}

void TrackClient::StartProbes() {
  for (SlotIndex slot = 0; UsesNodes() && slot < map_->nodes.size(); ++slot) {
    const ServerHandle& server = map_->nodes[slot];
    if (!nodes_.health.StartProbe(server, loop_.Now())) continue;
    const std::string target = FormatUnitTarget(map_->holders.size(), /*avoided_slots=*/0, std::nullopt);
    auto finish_probe = [this, server, slot](const Result<HttpResponse>& response) {
      if (response) nodes_.health.RecordNodeResponse();
      const bool is_answered = response && response->status < 500;
      if (is_answered) context_.log.RecordEvent("return {}", slot);
      nodes_.health.FinishProbe(server, is_answered, loop_.Now());
    };
    nodes_.probes[server.get()] = HttpExchange::Start(context_.pool, server, {.method = "HEAD", .target = target},
                                                      kProbeTimeout, nullptr, std::move(finish_probe));
  }
}

}  // namespace stripecast
