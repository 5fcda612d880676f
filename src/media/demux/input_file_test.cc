#include "media/demux/input_file.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace stripecast {
namespace {

TEST(InputFileTest, ReadFailsOnceAnyOfItsFilesHasBeenOverwritten) {
  const std::filesystem::path directory = fmt::format("{}input_file_test-{}", testing::TempDir(), getpid());
  std::filesystem::create_directory(directory);
  for (const char* name : {"first", "second"}) {
    std::ofstream(directory / name) << "old";
    std::filesystem::last_write_time(directory / name, std::filesystem::last_write_time(directory / name) - 1s);
  }
  const InputFile file =
      InputFile::Concatenate({{ShareRanges({{.path = directory / "first"}, {.path = directory / "second"}})}}).value();
  std::filesystem::create_hard_link(directory / "first", directory / "link");
  EXPECT_EQ(AsText(file.ReadRange(0, 6).value().span()), "oldold");

  std::ofstream(directory / "second") << "new";
  EXPECT_TRUE(file.ReadRange(0, 3));
  const Result<Buffer> read = file.ReadRange(0, 6);
  ASSERT_FALSE(read);
  EXPECT_THAT(read.error().message, testing::HasSubstr("has changed"));
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace stripecast
