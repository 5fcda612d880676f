#include "cli/commands/machine_maintenance.h"

#include <spdlog/spdlog.h>

#include "base/quote.h"

namespace stripecast {
namespace {

std::vector<Json> ListSlotHolders(ClientSession& session, const std::string& machine) {
  std::vector<Json> nodes = session.CallApi({.target = "/v1/status?current=true"}).at("nodes");
  // A head-end of 0.3.0 reports no machines.
  std::erase_if(nodes, [&](const Json& node) { return node.value("machine", node.at("name")) != machine; });
  if (nodes.empty()) ThrowError("there is no machine {}; `stripecast status` lists them", QuoteText(machine));
  std::erase_if(nodes, [](const Json& node) { return node.at("slot").is_null(); });
  return nodes;
}

Result<Json> SendMaintenanceRequest(ClientSession& session, const Json& node, ApiRequest request) {
  request.is_command = true;
  request.target = fmt::format("/v1/nodes/{}/maintenance", EncodeUrlComponent(node.at("name").get<std::string>()));
  return session.TryCallApi(std::move(request));
}

}  // namespace

void StartMachineMaintenance(ClientSession& session, const std::string& machine, uint32_t duration_s) {
  const std::vector<Json> holders = ListSlotHolders(session, machine);
  for (auto holder = holders.begin(); holder != holders.end(); ++holder) {
    Result<Json> started =
        SendMaintenanceRequest(session, *holder, {.method = "PUT", .body = {{"duration_s", duration_s}}});
    if (started) continue;
    // After any other error than a refusal, the last request may have taken effect.
    const bool is_refused = started.error().code == ErrorCode::kFailedPrecondition;
    for (const Json& node : std::span(holders.begin(), is_refused ? holder : holder + 1)) {
      if (!node.at("maintenance_remaining_s").is_null()) continue;
      if (const auto ended = SendMaintenanceRequest(session, node, {.method = "DELETE"}); !ended) {
        spdlog::warn("{} may still be in maintenance: {}", node.at("name").get<std::string>(), ended.error().message);
      }
    }
    started.error().message = fmt::format("machine {} must keep running: {}", machine, started.error().message);
    GetValueOrThrow(std::move(started));
  }
}

void EndMachineMaintenance(ClientSession& session, const std::string& machine) {
  for (const Json& node : ListSlotHolders(session, machine)) {
    GetValueOrThrow(SendMaintenanceRequest(session, node, {.method = "DELETE"}));
  }
}

}  // namespace stripecast
