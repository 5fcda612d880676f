#include "cli/restart/restart_plan.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class RestartPlanTest : public testing::Test {
 protected:
  RestartPlanTest() {
    AddProcess("gateways", "gateway", "edge", "up");
    AddProcess("nodes", "a-0", "a", "active", 0);
    AddProcess("nodes", "a-1", "a", "active", 1);
    AddProcess("nodes", "b-0", "b", "active", 0);
    AddProcess("nodes", "c-0", "c", "spare");
    AddProcess("nodes", "d-0", "d", "down");
    AddProcess("nodes", "z-0", "z", "active", 1);
    AddProcess("headends", "headend", "z", "up");
  }

  void AddProcess(const char* key, const char* name, const char* machine, const char* state, json group = {}) {
    status_[key].push_back(
        {{"name", name}, {"machine", machine}, {"state", state}, {"group", std::move(group)}, {"instance_id", "1"}});
  }

  static std::vector<std::string> ListMachines(const RestartPlan& plan, const std::set<std::string>& completed = {}) {
    std::vector<std::string> machines;
    for (const RestartStep& step : plan.ListSteps(completed)) machines.push_back(step.machine);
    return machines;
  }

  json status_ = json::parse(R"({"is_metadata_available": true, "unrestored_groups": [],
                                 "groups": [{"group": 0, "is_admitting": true, "has_stale_address": false}]})");
};

TEST_F(RestartPlanTest, OrdersHeadendsSparesSlotsAndGatewaysAndOmitsADeadMachineWithoutSlots) {
  const RestartPlan plan(status_);
  EXPECT_EQ(plan.FindBlocker(), "");
  EXPECT_THAT(ListMachines(plan), ElementsAre("z", "c", "a", "b", "edge"));
  EXPECT_THAT(ListMachines(plan, {"z", "a"}), ElementsAre("c", "b", "edge"));
  EXPECT_EQ(plan.ListSteps({}).at(2).JoinNames("node"), "a-0 a-1");
}

TEST_F(RestartPlanTest, WaitsForEverySlotHeadendAndGateway) {
  const auto find_blocker = [this](const char* pointer, json value) {
    json status = status_;
    status[json::json_pointer(pointer)] = std::move(value);
    return RestartPlan(status).FindBlocker();
  };
  EXPECT_THAT(find_blocker("/nodes/2/state", "rebuilding"), HasSubstr("node b-0 on machine b is rebuilding"));
  EXPECT_EQ(find_blocker("/headends/0/state", "down"), "head-end headend is down");
  EXPECT_EQ(find_blocker("/gateways/0/instance_id", ""), "gateway gateway is starting");
  EXPECT_EQ(find_blocker("/groups/0/is_admitting", false), "group 0 admits no viewers");
  EXPECT_EQ(find_blocker("/is_metadata_available", false), "etcd is unavailable");
  EXPECT_EQ(find_blocker("/unrestored_groups", {3}), "group 3 is not restored");
}

TEST_F(RestartPlanTest, ContinuesWithTheInterruptedMachineAlthoughItIsDown) {
  status_["gateways"][0].update({{"state", "down"}, {"machine", "gateway"}});
  const InstanceIds previous_ids{{"gateway gateway", "1"}};
  const RestartPlan plan(status_, "edge", previous_ids);
  EXPECT_EQ(plan.FindBlocker(), "");
  EXPECT_THAT(ListMachines(plan), ElementsAre("edge", "z", "c", "a", "b"));
  EXPECT_EQ(plan.GetExpectedIds(plan.ListSteps({}).front()), previous_ids);
}

TEST_F(RestartPlanTest, EachProcessOfAMachineMustReturnWithAnotherId) {
  const InstanceIds previous_ids = RestartPlan(status_).GetExpectedIds(RestartPlan(status_).ListSteps({}).at(2));
  status_["nodes"][0]["instance_id"] = "2";
  EXPECT_EQ(RestartPlan(status_).FindPendingProcess(previous_ids), "node a-1 has not restarted");
  status_["nodes"][1].update({{"state", "down"}, {"instance_id", nullptr}});
  EXPECT_EQ(RestartPlan(status_).FindPendingProcess(previous_ids), "node a-1 is down");
  status_["nodes"][1].update({{"state", "active"}, {"instance_id", "2"}});
  EXPECT_EQ(RestartPlan(status_).FindPendingProcess(previous_ids), "");
}

TEST_F(RestartPlanTest, RefusesAMachineWithTwoSlotsOfAGroup) {
  status_["nodes"][1]["group"] = 0;
  EXPECT_THAT([this] { ListMachines(RestartPlan(status_)); },
              ThrowsMessage<std::runtime_error>(HasSubstr("machine a: it holds two slots of group 0")));
}

TEST_F(RestartPlanTest, RefusesANameThatACommandCouldTakeForAnOptionOrShellSyntax) {
  for (const char* machine : {"-v", "a;b", "a b", "$a"}) {
    status_["gateways"][0]["machine"] = machine;
    EXPECT_THAT([this] { RestartPlan{status_}; }, ThrowsMessage<std::runtime_error>(HasSubstr(machine)));
  }
}

}  // namespace
}  // namespace stripecast
