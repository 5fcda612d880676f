#pragma once

#include <compare>
#include <optional>
#include <string>

#include "base/ids.h"

namespace stripecast {

constexpr const char* kReplicaDirectory = "replicas";

// One slot's share of a replica. It is part of every file name, so a disk never answers for another slot.
struct ReplicaKey {
  ReplicaId id{};
  GroupIndex group = 0;
  SlotIndex slot = 0;
  auto operator<=>(const ReplicaKey&) const = default;
};

enum class FileKind : uint8_t {
  kLayer,              // The pieces of one layer, complete and synced.
  kPartialLayer,       // A layer that is being written.
  kManifest,           // The ReplicaInfo and the manifest.
  kTemporaryManifest,  // Left by a crash inside ReplaceFile.
  kDamageFlag,         // Empty; exists while a piece of the replica is lost.
  kUnverifiedFlag,     // Empty; exists from a failed read until a scrub finds the replica intact.
};

// The name of a file in kReplicaDirectory.
struct ReplicaFile {
  // Returns nullopt for a name that the store did not create.
  static std::optional<ReplicaFile> ParseName(const std::string& name);
  [[nodiscard]] std::string GetPath() const;
  auto operator<=>(const ReplicaFile&) const = default;

  ReplicaKey key;
  FileKind kind = FileKind::kLayer;
  uint32_t layer = 0;
};

inline ReplicaFile GetLayerFile(ReplicaKey key, uint32_t layer) { return {key, FileKind::kLayer, layer}; }
inline ReplicaFile GetManifestFile(ReplicaKey key) { return {key, FileKind::kManifest}; }

}  // namespace stripecast
