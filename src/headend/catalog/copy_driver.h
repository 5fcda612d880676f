#pragma once

#include <set>

#include "base/task.h"
#include "headend/catalog/catalog_context.h"

namespace stripecast {

// Keeps the title's preparation from repeating a copy (`mirror_level` 0) or layer for which a disk was too full.
void RecordRefusedAddition(const Error& error, GroupIndex group, uint32_t mirror_level, proto::TitleRecord& title);

// Tells the nodes of `group` from where to copy the title's replicas, waits for them for about half a second at most,
// and records the result: a partial replica's progress, or the publication or failure of the whole copy. Any head-end
// may call it at any time. Fails if an immediate repetition would be useless.
Task<> AdvanceCopy(const CatalogContext& context, TitleId title_id, GroupIndex group);

// Repeats AdvanceCopy for the copies to the owned groups.
class CopyDriver {
 public:
  explicit CopyDriver(const CatalogContext& context) : context_(context) {}

  // Does nothing while an earlier step of that copy is running.
  void StartStep(TitleId title_id, GroupIndex group);

 private:
  using CopyKey = std::pair<TitleId, GroupIndex>;

  Task<> RunStep(CopyKey key);

  const CatalogContext& context_;
  std::set<CopyKey> running_steps_;
  TaskGroup steps_;
};

}  // namespace stripecast
