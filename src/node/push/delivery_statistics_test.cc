#include "node/push/delivery_statistics.h"

#include "tests/simulation/node/data_path_fixture.h"
#include "tests/simulation/node/flow_receiver.h"

namespace stripecast {
namespace {

class DeliveryStatisticsTest : public DataPathFixture {
 protected:
  proto::DeliveryStatus SampleFor(Duration duration) {
    for (Duration time{}; time < duration; time += kHeartbeatInterval) {
      world_.RunFor(kHeartbeatInterval);
      statistics_.TakeSample();
    }
    proto::DeliveryStatus status;
    statistics_.FillStatus(status);
    return status;
  }

  double ReadCounter(const std::string& name) {
    const auto families = node_.runtime().metrics.Collect();
    return std::ranges::find(families, "stripecast_" + name, &prometheus::MetricFamily::name)->metric[0].counter.value;
  }

  DeliveryStatistics statistics_{node_.runtime(), data_path_};
};

TEST_F(DeliveryStatisticsTest, TheEgressRateCoversTheLastSecond) {
  EXPECT_EQ(SampleFor(0s).egress_mbit(), 0);
  std::optional<FlowReceiver> receiver;
  receiver.emplace(node_, data_path_.egress(), "viewer", FlowReceiver::Options{});
  EXPECT_NEAR(SampleFor(3s).egress_mbit(), 94, 3);
  receiver.reset();
  EXPECT_NEAR(SampleFor(400ms).egress_mbit(), 0.6 * 94, 3);
  EXPECT_EQ(SampleFor(600ms).egress_mbit(), 0);
}

TEST_F(DeliveryStatisticsTest, TheLeastSlackExpiresAfterASecond) {
  statistics_.RecordUnit(0s, 1s);
  SampleFor(600ms);
  statistics_.RecordUnit(0s, 3s);
  EXPECT_EQ(SampleFor(200ms).min_slack_s(), 1);
  EXPECT_EQ(SampleFor(600ms).min_slack_s(), 3);
  EXPECT_FALSE(SampleFor(1s).has_min_slack_s());
}

TEST_F(DeliveryStatisticsTest, CountsLateUnitsAndMissedDeadlines) {
  statistics_.RecordUnit(100ms, 3900ms);
  statistics_.RecordUnit(1s, 3s);
  statistics_.RecordUnit(5s, -1s);
  EXPECT_EQ(ReadCounter("late_units_total"), 2);
  EXPECT_EQ(ReadCounter("missed_deadlines_total"), 1);
}

}  // namespace
}  // namespace stripecast
