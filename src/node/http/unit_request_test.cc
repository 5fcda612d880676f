#include "node/http/unit_request.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr TimePoint kArrival(1h);

std::optional<BodyRange> ResolveRange(std::string_view header) {
  return UnitRequest::Parse("/units/t/0/0", header).value().range.value_or(RangeHeader{.first = 0}).Resolve(100);
}

TEST(UnitRequestTest, ParsesEveryPartAndIgnoresOtherParameters) {
  const UnitRequest request =
      UnitRequest::Parse("/units/1.a-b_%43.d/2/37?CMCD=x&deadline_ms=4000&avoid=32", "").value();
  EXPECT_EQ(request.ticket, "1.a-b_C.d");
  EXPECT_EQ(request.track, TrackName(RenditionName{2}));
  EXPECT_EQ(request.unit, 37);
  EXPECT_EQ(request.deadline, 4s);
  EXPECT_EQ(request.avoided_slots, 32);
  EXPECT_FALSE(request.range);
  EXPECT_FALSE(UnitRequest::Parse("/units/t/0/0?deadline_ms=&avoid=", "").value().deadline);
}

TEST(UnitRequestTest, AcceptsAnAbsoluteTargetAndEveryKindOfTrack) {
  EXPECT_EQ(UnitRequest::Parse("https://node:7413/units/t/0000000000000010/3?avoid=2", "").value().track,
            TrackName(StoredTrackName{16}));
  EXPECT_EQ(UnitRequest::Parse("/units/t/2.0.2/3", "").value().track,
            TrackName(PackagedTrackName{2, 0, PackagingVersion::kCommonTimescale}));
  for (const char* track : {"2.1.2", "2.0.0", "2.0.3", "2.0", "02", "2.00.1", "000000000000000A", "2.0.1.1"})
    EXPECT_EQ(UnitRequest::Parse(fmt::format("/units/t/{}/0", track), "").error().code, ErrorCode::kInvalidArgument)
        << track;
}

TEST(UnitRequestTest, RejectsOtherPathsAndMalformedValues) {
  for (const char* target : {"/", "/metrics", "/units/t/0", "/units/t/0/0/", "/unit/t/0/0"})
    EXPECT_EQ(UnitRequest::Parse(target, "").error().code, ErrorCode::kNotFound) << target;
  for (const char* target :
       {"units", "/units/t//0", "/units/t/a/0", "/units/t/0/-1", "/units/t/0/4294967296", "/units/t/0/1.m4s",
        "/units/t/0/0?deadline_ms=-1", "/units/t/0/0?deadline_ms=1.5", "/units/t/0/0?avoid=1,2"})
    EXPECT_EQ(UnitRequest::Parse(target, "").error().code, ErrorCode::kInvalidArgument) << target;
  for (const char* header : {"bytes=", "bytes=-", "bytes=5", "bytes=5-4", "bytes=--1", "bytes=a-", "bytes=2\xeb",
                             "bytes=18446744073709551616-"})
    EXPECT_EQ(UnitRequest::Parse("/units/t/0/0", header).error().code, ErrorCode::kInvalidArgument) << header;
}

TEST(UnitRequestTest, ResolvesRangesWithinTheUnit) {
  EXPECT_EQ(ResolveRange("bytes=10-"), BodyRange(10, 100));
  EXPECT_EQ(ResolveRange("Bytes=10-10"), BodyRange(10, 11));
  EXPECT_EQ(ResolveRange("bytes=99-18446744073709551615"), BodyRange(99, 100));
  EXPECT_EQ(ResolveRange("bytes=-30"), BodyRange(70, 100));
  for (const char* header : {"", "bytes=-200", "bytes=0-1,5-6", "items=1-2"})
    EXPECT_EQ(ResolveRange(header), BodyRange(0, 100)) << header;
  for (const char* header : {"bytes=100-", "bytes=100-200", "bytes=-0"}) EXPECT_FALSE(ResolveRange(header)) << header;
}

TEST(RequestUrgencyTest, AUnitBeyondTheBufferGetsOnlySpareCapacityUntilItFits) {
  const RequestUrgency urgency{.arrival_time = kArrival, .deadline = 30s, .admission_time = 7};
  EXPECT_EQ(urgency.GetPriority(kArrival + 23s).work_class, WorkClass::kExcess);
  EXPECT_EQ(urgency.GetPriority(kArrival + 24s), Priority(WorkClass::kScheduled, kArrival + 30s, 7));
}

TEST(RequestUrgencyTest, NoRequestIsDueEarlierThanASecondUnit) {
  EXPECT_EQ(RequestUrgency(kArrival, 0s).GetPriority(kArrival), Priority(WorkClass::kScheduled, kArrival + 2s));
}

TEST(RequestUrgencyTest, ARequestWithoutADeadlineIsAStartOnceItsDemotionHasEnded) {
  const RequestUrgency urgency{.arrival_time = kArrival, .demotion_end_time = kArrival + 2s, .admission_time = 7};
  EXPECT_EQ(urgency.GetPriority(kArrival + 1s).work_class, WorkClass::kExcess);
  EXPECT_EQ(urgency.GetPriority(kArrival + 2s), Priority(WorkClass::kStartup, kArrival, 7));
}

}  // namespace
}  // namespace stripecast
