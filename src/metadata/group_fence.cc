#include "metadata/group_fence.h"

namespace stripecast {

Condition MakeOwnerCondition(const proto::GroupConfig& config) {
  return {fmt::format("fence/owner/{}", config.group()),
          fmt::format("{:016x}:{}", config.owner().instance_id(), config.owner().term())};
}

Condition MakeAssignmentCondition(const proto::GroupConfig& config) {
  std::string value;
  for (const auto& slot : config.slots()) value += fmt::format("{:016x}:{},", slot.node_id(), slot.epoch());
  return {fmt::format("fence/slots/{}", config.group()), value};
}

Condition MakeDrainCondition(const proto::GroupConfig& config) {
  return {fmt::format("fence/drain/{}", config.group()), config.is_draining() ? "draining" : "active"};
}

void AddFenceMutations(const proto::GroupConfig& config, Transaction& transaction) {
  for (const auto& [key, expected] :
       {MakeOwnerCondition(config), MakeAssignmentCondition(config), MakeDrainCondition(config)}) {
    transaction.mutations.push_back({key, std::get<std::string>(expected)});
  }
}

}  // namespace stripecast
