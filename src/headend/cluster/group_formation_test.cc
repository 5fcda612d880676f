#include "headend/cluster/group_formation.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <set>

namespace stripecast {
namespace {

std::vector<Spare> MakeSpares(const std::vector<size_t>& domains) {
  std::vector<Spare> spares(domains.size());
  for (size_t index = 0; index < domains.size(); ++index) {
    spares[index].properties.set_name(fmt::format("node-{}", index));
    spares[index].properties.set_failure_domain(fmt::format("rack-{}", domains[index]));
  }
  return spares;
}

TEST(GroupFormationTest, OrdersNamesNaturally) {
  const auto groups = SelectGroupMembers(MakeSpares({0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 4}), 3, 4).value();
  for (size_t index = 0; index < 12; ++index)
    EXPECT_EQ(groups[index / 4][index % 4].name(), fmt::format("node-{}", index));
}

TEST(GroupFormationTest, SucceedsExactlyWhenTheFailureDomainsSuffice) {
  EXPECT_TRUE(rc::check([] {
    const auto domains = *rc::gen::container<std::vector<size_t>>(rc::gen::inRange<size_t>(0, 12));
    const auto group_count = *rc::gen::inRange<size_t>(1, 8);
    const auto group_size = *rc::gen::inRange<size_t>(3, 9);
    size_t usable_count = 0;
    for (size_t domain = 0; domain < 12; ++domain)
      usable_count += std::min<size_t>(std::ranges::count(domains, domain), group_count);

    const auto groups = SelectGroupMembers(MakeSpares(domains), group_count, group_size);
    RC_ASSERT(groups.has_value() == (usable_count >= group_count * group_size));
    if (!groups) return;
    std::set<std::string> names;
    for (const auto& members : *groups) {
      std::set<std::string> group_domains;
      for (const auto& node : members) {
        RC_ASSERT(names.insert(node.name()).second);
        group_domains.insert(node.failure_domain());
      }
      RC_ASSERT(group_domains.size() == group_size);
    }
  }));
}

}  // namespace
}  // namespace stripecast
