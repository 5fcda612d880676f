#include "node/storage/replica_file.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(ReplicaFileTest, ParsesAndFormatsEveryKind) {
  const ReplicaKey key{ReplicaId{0xabc}, 124, 7};
  const std::map<std::string, ReplicaFile> files{
      {"124-7-0000000000000abc.layer0", {key, FileKind::kLayer, 0}},
      {"124-7-0000000000000abc.layer12.partial", {key, FileKind::kPartialLayer, 12}},
      {"124-7-0000000000000abc.manifest", {key, FileKind::kManifest}},
      {"124-7-0000000000000abc.manifest.tmp", {key, FileKind::kTemporaryManifest}},
      {"124-7-0000000000000abc.damaged", {key, FileKind::kDamageFlag}}};
  for (const auto& [name, file] : files) {
    EXPECT_EQ(ReplicaFile::ParseName(name), file);
    EXPECT_EQ(file.GetPath(), "replicas/" + name);
  }
}

TEST(ReplicaFileTest, IgnoresForeignNames) {
  for (const char* name : {"", "notes.txt", "0-0-abc.layer0", "0-0-0000000000000abc.layer0.bak"}) {
    EXPECT_EQ(ReplicaFile::ParseName(name), std::nullopt) << name;
  }
}

}  // namespace
}  // namespace stripecast
