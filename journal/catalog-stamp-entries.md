# One map in the catalog's stamp, and one lookup

**Problem.** Each fact that had to outlive etcd had been added to the stamp as a field with its own merge: a drain inside its group's entry,
two counters for the rebalance, one for preparations, a set of retired ids, and an entry for each node name that mixed a retirement with a
mount point. That made six merge rules, and three copies of "write it, confirm it, check that it survived". Five callers each decided
by themselves when a missing title is absent and when it is unknown.

**Chosen.** `StampEntry` has the key (kind, id, name) and the version (command, epoch, sequence); the higher version wins.
`RollbackDetector::UpdateDurableState` stores an edit. `CatalogView::LookUpTitle` answers found, absent or unknown, and
`CatalogStore::UpdateNamedTitle` refuses a user's change of a record that may be outdated.

| Option | Why not |
|---|---|
| A protobuf `map` | Its encoding has no fixed order, and both etcd's condition and the marker log compare encodings |
| One entry for the rebalance's generation and its command | After a rollback, the higher generation and the higher command can be in different stamps |
| The group directory as entries too | Completion rewrites every group's epoch, and compares the whole list; other entries must not restart that |
| Keeping the old fields beside the map | Every reader would need both. They are parsed as unknown fields instead, and `MigrateStamp` converts them where a stamp is loaded |

**Changes of behavior.** A start or a signed URL for a title whose lost version may yet be replaced by its predecessor gets `unavailable`, as
a lookup did already, instead of `not_found`. A drain or retirement during which the epoch changes is retried, even if its entry survived.

**Wrong guesses.** The sources did not get shorter: they grew by about 120 lines, of which 90 are the migration. Most calls of `CheckComplete`
were no lookups. They make a periodic task, a removal or a search of all groups wait for the end of a restore, and they remain.
