#include "node/storage/replica_file.h"

#include <array>
#include <cinttypes>
#include <cstdio>

namespace stripecast {
namespace {

// Indexed by FileKind. The argument is the layer.
constexpr std::array kSuffixFormats{"layer{}", "layer{}.partial", "manifest", "manifest.tmp", "damaged", "unverified"};

std::string FormatName(const ReplicaFile& file) {
  return fmt::format("{}-{}-{}.{}", file.key.group, file.key.slot, FormatId(file.key.id),
                     fmt::format(fmt::runtime(kSuffixFormats[std::to_underlying(file.kind)]), file.layer));
}

}  // namespace

std::optional<ReplicaFile> ReplicaFile::ParseName(const std::string& name) {
  ReplicaFile file;
  uint64_t id = 0;
  std::sscanf(name.c_str(), "%9u-%9u-%16" SCNx64 ".layer%9u", &file.key.group, &file.key.slot, &id, &file.layer);
  file.key.id = ReplicaId{id};
  for (size_t kind = 0; kind < kSuffixFormats.size(); ++kind) {
    file.kind = static_cast<FileKind>(kind);
    if (FormatName(file) == name) return file;
  }
  return std::nullopt;
}

std::string ReplicaFile::GetPath() const { return fmt::format("{}/{}", kReplicaDirectory, FormatName(*this)); }

}  // namespace stripecast
