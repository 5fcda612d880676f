#include "cli/backup/snapshot.h"

#include <regex>
#include <set>

#include "base/exceptions.h"
#include "base/sha256.h"
#include "ingest/backup/title_backup.h"
#include "protocol/api_error.h"
#include "protocol/proto_json.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

constexpr uint32_t kFormatVersion = 1;
// It excludes files that others have put into the directories.
const std::regex kKeyPattern(R"([a-z]+/(?:(\d{8})-)?([0-9a-f]{64})(?:\.[a-z]+)?)");

// Returns the keys of the `objects` that are no snapshot, and that no readable snapshot lists.
std::set<std::string> ListUnlistedKeys(BackupStore& store, const ObjectSizes& objects) {
  std::set<std::string> keys;
  for (const auto& [key, size] : objects) keys.insert(key);
  for (const auto& [number, key] : FindSnapshotKeys(objects)) {
    keys.erase(key);
    const Result<Snapshot> snapshot = CatchError([&store, &key = key] { return ReadSnapshot(store, key); });
    for (const Snapshot::Object& object : ListNeededObjects(snapshot.value_or(Snapshot()))) keys.erase(object.key());
  }
  return keys;
}

}  // namespace

std::vector<Snapshot::Object> ListNeededObjects(const Snapshot& snapshot) {
  std::vector<Snapshot::Object> objects(snapshot.positions().begin(), snapshot.positions().end());
  if (snapshot.has_revocations()) objects.push_back(snapshot.revocations());
  for (const Snapshot::Title& title : snapshot.titles()) objects.push_back(title.object());
  return objects;
}

std::string MakeTitleKey(const proto::TitleInfo& title) {
  std::string text = fmt::format("{} {}", title.name().size(), title.name());
  for (const uint32_t part : ListCurrentParts(title)) text += " " + GetStorageInfo(title, part).manifest_sha256();
  for (const proto::RenditionInfo& rendition : title.renditions())
    text += fmt::format(" {}:{}", rendition.sha256(), rendition.source_sha256());
  return MakeContentKey("titles", text, kBackupExtension);
}

std::string MakeContentKey(std::string_view directory, std::string_view bytes, std::string_view extension) {
  return fmt::format("{}/{}{}", directory, ComputeSha256(AsBytes(bytes)), extension);
}

std::map<uint32_t, std::string> FindSnapshotKeys(const ObjectSizes& objects) {
  std::map<uint32_t, std::string> keys;
  for (const auto& [key, size] : objects) {
    if (std::smatch match;
        key.starts_with("snapshots/") && std::regex_match(key, match, kKeyPattern) && match[1].matched)
      keys[std::stoul(match[1])] = key;
  }
  return keys;
}

Snapshot ReadSnapshot(BackupStore& store, const std::string& key) {
  const Json content = Json::parse(ReadVerifiedObject(store, key), nullptr, /*allow_exceptions=*/false);
  Snapshot snapshot;
  const auto is_valid_key = [](const Snapshot::Object& needed) { return std::regex_match(needed.key(), kKeyPattern); };
  if (!ParseMessageFromJson(content, snapshot, UnknownKeys::kIgnore) || snapshot.format_version() != kFormatVersion ||
      !std::ranges::all_of(ListNeededObjects(snapshot), is_valid_key)) {
    ThrowError("{} is not a snapshot of format version {}; a later version needs an upgrade", key, kFormatVersion);
  }
  snapshot.clear_format_version();
  return snapshot;
}

std::string WriteSnapshot(BackupStore& store, uint32_t number, Snapshot snapshot) {
  snapshot.set_format_version(kFormatVersion);
  const std::string text = SerializeJson(ConvertMessageToJson(snapshot)) + "\n";
  std::string key = fmt::format("snapshots/{:08}-{}.json", number, ComputeSha256(AsBytes(text)));
  store.WriteObject(key, text);
  return key;
}

void CheckObjectSize(const ObjectSizes& objects, const Snapshot::Object& object) {
  const auto found = objects.find(object.key());
  if (found == objects.end()) throw DamagedObjectError(object.key() + " is missing");
  if (found->second != object.size())
    throw DamagedObjectError(fmt::format("{} has {} bytes, not {}", object.key(), found->second, object.size()));
}

std::string ReadVerifiedObject(BackupStore& store, const std::string& key) {
  std::string bytes = store.ReadObject(key);
  if (!key.contains(ComputeSha256(AsBytes(bytes))))
    throw DamagedObjectError(key + " does not have the SHA-256 of its name");
  return bytes;
}

OpenedObject OpenTitleObject(BackupStore& store, const std::string& key) {
  OpenedObject object = store.OpenObject(key);
  const Result<proto::TitleInfo> title = ReadBackupTitle(object.path);
  if (!title) ThrowError("{}: {}", object.path, title.error().message);
  if (MakeTitleKey(*title) != key) throw DamagedObjectError(key + " holds another title or version");
  return object;
}

uint64_t PruneSnapshots(BackupStore& store, size_t kept_count, const ObjectSizes& initial_objects,
                        bool has_added_snapshot) {
  const ObjectSizes objects = store.ListAllObjects();
  std::set<std::string> kept_keys;
  const std::map<uint32_t, std::string> snapshot_keys = FindSnapshotKeys(objects);
  if (snapshot_keys.empty()) ThrowError("there is no snapshot; check the location");
  for (const auto& [number, key] : snapshot_keys | std::views::reverse | std::views::take(kept_count))
    kept_keys.insert(key);
  for (const auto& [key, size] : objects) {
    if (!initial_objects.contains(key)) kept_keys.insert(key);
  }
  for (const std::string& key : std::set(kept_keys)) {
    if (!key.starts_with("snapshots/") || !std::regex_match(key, kKeyPattern)) continue;
    for (const Snapshot::Object& object : ListNeededObjects(ReadSnapshot(store, key))) {
      if (key == snapshot_keys.rbegin()->second) CheckObjectSize(objects, object);
      kept_keys.insert(object.key());
    }
  }
  if (!has_added_snapshot && !store.IsLocked()) kept_keys.merge(ListUnlistedKeys(store, objects));
  // The snapshots go first, so that an interruption leaves none that lacks an object.
  uint64_t deleted_bytes = 0;
  for (const bool is_snapshot : {true, false}) {
    for (const auto& [key, size] : objects) {
      if (key.starts_with("snapshots/") != is_snapshot || kept_keys.contains(key) ||
          !std::regex_match(key, kKeyPattern))
        continue;
      store.DeleteObject(key);
      deleted_bytes += size;
    }
  }
  return deleted_bytes;
}

}  // namespace stripecast
