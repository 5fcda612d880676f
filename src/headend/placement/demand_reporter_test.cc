#include "headend/placement/demand_reporter.h"

#include <gmock/gmock.h>

#include "headend/catalog/test_titles.h"

namespace stripecast {
namespace {

constexpr uint64_t kTitleCount = 1000;

// Title N is named "N" in four digits, has the replica N, and a demand of N bits per second.
class DemandReporterTest : public testing::Test {
 protected:
  DemandReporterTest() {
    for (uint64_t id = 1; id <= kTitleCount; ++id) {
      proto::TitleRecord title;
      title.set_title_id(id);
      title.set_name(fmt::format("{:04}", id));
      BeginTestIngest(title, id);
      PublishIngest(title, id, MakePublishRequest('a', id == 500 ? 70 : 7000), IsUndamaged).value();
      index_.PutTitle(title, id);
      proto::ReplicaDemand& replica = *demand_.add_replicas();
      replica.set_replica_id(id);
      replica.set_admitted_bits_per_second(static_cast<double>(id));
    }
  }

  std::set<uint64_t> ListReportedIds(const proto::GetDemandRequest& request) {
    proto::DemandReport report;
    DemandReporter(request, index_, CostModel()).AddGroup(demand_, GroupLayout{ErasureScheme(8)}, report);
    std::set<uint64_t> ids;
    double total_demand = report.groups(0).unlisted_demand();
    for (const proto::ReplicaDemand& replica : report.groups(0).replicas()) {
      ids.insert(replica.replica_id());
      total_demand += replica.admitted_bits_per_second();
    }
    EXPECT_EQ(total_demand, kTitleCount * (kTitleCount + 1) / 2);
    EXPECT_GT(report.groups(0).unlisted_load(), report.groups(0).unlisted_bits_per_second());
    return ids;
  }

 private:
  CatalogIndex index_;
  proto::GroupDemand demand_;
};

TEST_F(DemandReporterTest, ListsOnlyTheHottestTitlesAndTheRequestedOnes) {
  std::set<uint64_t> expected_ids{500};  // Its layer is the cheapest.
  for (uint64_t rank = 0; rank < DemandReporter::kHotTitlesPerGroup; ++rank) expected_ids.insert(kTitleCount - rank);
  proto::GetDemandRequest request;
  EXPECT_EQ(ListReportedIds(request), expected_ids);

  request.add_title_ids(7);
  request.set_first_name("0020");
  request.set_end_name("0022");
  expected_ids.insert({7, 20, 21});
  EXPECT_EQ(ListReportedIds(request), expected_ids);
}

TEST(CostModelTest, ARequestedShareHasNoPrefixXor) {
  const GroupLayout layout{ErasureScheme(8)};
  EXPECT_DOUBLE_EQ(CostModel().GetLevelCosts(layout, 0).front(), 1.375);
  EXPECT_DOUBLE_EQ(CostModel().GetLevelCosts(layout, 0.5).front(), (1.375 + 1.75) / 2);
}

}  // namespace
}  // namespace stripecast
