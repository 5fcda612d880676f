#include "media/validation/mp4_track_id_check.h"

#include <gtest/gtest.h>

#include "media/mp4/box.h"
#include "media/mp4/fragment_writer.h"

namespace stripecast {
namespace {

// Returns a movie with one track, which has a header if it has a `track_id`.
std::string WriteMovie(std::optional<uint32_t> track_id) {
  BoxWriter writer;
  writer.BeginBox("moov");
  writer.BeginBox("trak");
  if (track_id) {
    writer.BeginFullBox("tkhd", 0, 0);
    writer.WriteInteger(0, 8);
    writer.WriteInteger(*track_id, 4);
    writer.EndBox();
  }
  writer.EndBox();
  writer.EndBox();
  return writer.bytes();
}

TEST(Mp4TrackIdCheckTest, RefusesATrackWithoutAnIdOnlyIfTheFileHasFragments) {
  const TrackFragment samples{.track_id = 1, .decode_time = 0, .samples = {{}}};
  const std::string fragment = WriteFragmentHeader(1, {&samples, 1});
  EXPECT_TRUE(CheckMp4TrackIds(InputFile::FromBytes(WriteMovie(INT32_MAX) + fragment)));
  for (const std::string& movie : {WriteMovie(std::nullopt), WriteMovie(uint32_t{1} << 31)}) {
    EXPECT_TRUE(CheckMp4TrackIds(InputFile::FromBytes(movie)));
    EXPECT_FALSE(CheckMp4TrackIds(InputFile::FromBytes(movie + fragment)));
  }
}

}  // namespace
}  // namespace stripecast
