#include "node/positions/restore_detection.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr WallTime kFirstStartTime{1000h};
constexpr WallTime kLastCommitTime = kFirstStartTime + 1h;

class RestoreDetectionTest : public testing::Test {
 protected:
  RestoreDetectionTest() {
    frame.set_file_identity(HashFileIdentities(files));
    frame.set_write_unix_ms(kLastCommitTime.time_since_epoch() / 1ms);
    frame.mutable_catch_up_mark()->set_unix_ms((kLastCommitTime - 4min).time_since_epoch() / 1ms);
  }

  std::array<FileStatus, 2> files{
      {{11, kFirstStartTime, kLastCommitTime + 5ms}, {12, kFirstStartTime, kFirstStartTime}}};
  proto::PositionFrame frame;
};

TEST_F(RestoreDetectionTest, AcceptsTheFilesThatTheNodeWrote) { EXPECT_FALSE(WasLogRestored(files, frame)); }

TEST_F(RestoreDetectionTest, DetectsACopyOnAFileSystemWithoutBirthTimes) {
  files[0].inode_number = 13;
  EXPECT_TRUE(WasLogRestored(files, frame));
}

TEST_F(RestoreDetectionTest, DetectsACopyThatReusesTheInodeNumber) {
  files[0].birth_time = kLastCommitTime;
  EXPECT_TRUE(WasLogRestored(files, frame));
}

TEST_F(RestoreDetectionTest, DetectsAFileThatWasOverwrittenInPlace) {
  files[1].change_time = kLastCommitTime + 2s;
  EXPECT_TRUE(WasLogRestored(files, frame));
}

TEST_F(RestoreDetectionTest, JudgesALogWithoutAnIdentityByItsBirthTime) {
  frame.clear_file_identity();
  frame.clear_write_unix_ms();
  EXPECT_FALSE(WasLogRestored(files, frame));
  files[0].birth_time = kLastCommitTime;
  EXPECT_TRUE(WasLogRestored(files, frame));
}

TEST_F(RestoreDetectionTest, DetectsALogWithoutAnIdentityThatWasOverwrittenInPlace) {
  frame.clear_file_identity();
  frame.clear_write_unix_ms();
  files[1].change_time = kLastCommitTime + 2min;
  EXPECT_TRUE(WasLogRestored(files, frame));
}

}  // namespace
}  // namespace stripecast
