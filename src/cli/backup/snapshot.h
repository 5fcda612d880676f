// The names and contents of the objects of a library's backup. See docs/formats/backup.md.
#pragma once

#include <stdexcept>
#include <vector>

#include "cli/backup/backup_store.h"
#include "cli/backup/snapshot.pb.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

using Snapshot = proto::LibrarySnapshot;

// The store has answered, but an object is missing or has wrong bytes, so a later attempt would fail too.
struct DamagedObjectError : std::runtime_error {
  explicit DamagedObjectError(const std::string& cause) : std::runtime_error("the backup is damaged: " + cause) {}
};

// Returns the key of the title's backup file. It is equal for two versions, also of different clusters, if they have
// the same name, renditions and stored bytes.
std::string MakeTitleKey(const proto::TitleInfo& title);
// Returns the key under which `bytes` are stored in `directory`.
std::string MakeContentKey(std::string_view directory, std::string_view bytes, std::string_view extension = "");

// Returns the keys of the snapshots among `objects`, by number.
std::map<uint32_t, std::string> FindSnapshotKeys(const ObjectSizes& objects);
// Throws if the snapshot is damaged or of a later format.
Snapshot ReadSnapshot(BackupStore& store, const std::string& key);
// Returns the key of the new object.
std::string WriteSnapshot(BackupStore& store, uint32_t number, Snapshot snapshot);

// Throws DamagedObjectError unless `objects` has `object` with its size.
void CheckObjectSize(const ObjectSizes& objects, const Snapshot::Object& object);
// Returns the objects that a restore of `snapshot` reads.
std::vector<Snapshot::Object> ListNeededObjects(const Snapshot& snapshot);
// Returns the bytes of an object that MakeContentKey has named. Throws DamagedObjectError unless they match that name.
std::string ReadVerifiedObject(BackupStore& store, const std::string& key);
// Opens a title's backup file. Throws unless its records are intact and describe the title that `key` stands for.
OpenedObject OpenTitleObject(BackupStore& store, const std::string& key);

// Deletes all but the last `kept_count` snapshots, and every object that those do not need. Returns the deleted bytes.
// A bucket has no lock, so whatever is not among `initial_objects`, the listing at the start of this run, may belong to
// a concurrent run, and stays. So does an object that no snapshot lists, unless this run `has_added_snapshot`, which
// makes a concurrent run fail. Throws, and deletes nothing, if the last snapshot lacks an object.
uint64_t PruneSnapshots(BackupStore& store, size_t kept_count, const ObjectSizes& initial_objects,
                        bool has_added_snapshot);

}  // namespace stripecast
