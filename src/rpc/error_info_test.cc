#include "rpc/error_info.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(ErrorInfoTest, CarriesRefusalWithKnownResource) {
  proto::ErrorInfo info;
  EncodeError({ErrorCode::kResourceExhausted, "no capacity", Refusal{Resource::kCpu, 1500ms}}, info);
  const Refusal refusal = DecodeError(info).refusal.value_or(Refusal{});
  EXPECT_EQ(refusal.resource, Resource::kCpu);
  EXPECT_EQ(refusal.retry_delay, 1500ms);

  info.mutable_refusal()->set_resource(kResourceNames.size());
  EXPECT_FALSE(DecodeError(info).refusal);
}

TEST(ErrorInfoTest, OtherErrorsHaveNoRefusal) {
  proto::ErrorInfo info;
  EncodeError({ErrorCode::kResourceExhausted, "the disk is full"}, info);
  EXPECT_FALSE(DecodeError(info).refusal);
}

}  // namespace
}  // namespace stripecast
