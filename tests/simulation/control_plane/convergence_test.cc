#include <gmock/gmock.h>

#include "tests/simulation/control_plane/control_plane.h"

namespace stripecast {
namespace {

constexpr uint32_t kGroupCount = 3;
constexpr uint32_t kGroupSize = 4;

void StartProcess(ControlPlane& plane, const std::string& name) {
  name.starts_with("headend") ? plane.StartHeadend(name) : plane.StartNode(name);
}

// Injects a random fault into the process `name`, and returns the function that ends it.
std::function<void()> InjectFault(ControlPlane& plane, const std::string& name) {
  switch (plane.world.random().DrawInteger(0, 2)) {
    case 0:
      plane.KillProcess(name);
      return [&plane, name] { StartProcess(plane, name); };
    case 1:
      plane.SetPaused(name, true);
      return [&plane, name] { plane.SetPaused(name, false); };
    default:
      const std::vector<std::string> prefixes = {"", "node", "node-0", "headend", "etcd"};
      plane.BlockPackets(name, plane.world.random().DrawElement(prefixes));
      return [&plane, name] { plane.UnblockPackets(name); };
  }
}

class ConvergenceTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, ConvergenceTest, testing::Range<uint64_t>(1, 21));

TEST_P(ConvergenceTest, AnyNumberOfConcurrentFaultsEndsInOneOwnerAndOneHolder) {
  ControlPlane plane({kGroupCount, kGroupSize, /*spare_count=*/2, /*headend_count=*/3, GetParam()});
  Random& random = plane.world.random();
  std::vector<std::string> names;
  for (const auto& [name, host] : plane.world.hosts()) {
    if (name.contains('-')) names.push_back(name);
  }
  std::map<std::string, std::function<void()>> faults;
  for (int step = 0; step < 40; ++step) {
    const std::string name = faults.size() >= 5 ? random.DrawElement(faults).first : random.DrawElement(names);
    if (auto fault = faults.extract(name)) {
      fault.mapped()();
    } else {
      faults[name] = InjectFault(plane, name);
    }
    if (random.DrawBoolean(0.02)) plane.database = {};
    plane.world.RunFor(random.DrawDuration(0s, 8s));
  }
  for (const auto& [name, end_fault] : faults) end_fault();
  plane.world.RunFor(50s);

  ASSERT_TRUE(plane.WaitForFullRedundancy(1s)) << plane.GetStatus()["groups"];
  std::set<std::string> owners;
  for (GroupIndex group = 0; group < kGroupCount; ++group) {
    ASSERT_EQ(plane.GetOwners(group).size(), 1U);
    owners.insert(plane.GetOwners(group).front());
  }
  EXPECT_EQ(owners.size(), kGroupCount);
  EXPECT_EQ(plane.GetStatus()["spare_count"], 2);
  for (const std::string& name : names) {
    if (name.starts_with("headend")) continue;
    const Membership& membership = plane.GetMembership(name);
    if (!membership.GetSlot()) continue;
    const GroupIndex group = membership.GetGroupConfig().group();
    EXPECT_EQ(membership.GetGroupConfig().DebugString(),
              plane.GetView(plane.GetOwners(group).front()).FindGroup(group)->config.DebugString());
  }
}

}  // namespace
}  // namespace stripecast
