#pragma once

#include <map>

#include "io/event_loop.h"
#include "metadata/key_value_store.h"

namespace stripecast {

// The contents of an in-memory store, with the semantics of KeyValueStore. Assign an empty one to simulate a wipe.
class MemoryDatabase {
 public:
  [[nodiscard]] Result<RangeResult> ReadRange(const RangeRequest& request) const;
  Result<Revision> Commit(const Transaction& transaction);

 private:
  [[nodiscard]] std::optional<KeyValue> FindEntry(const std::string& key, Revision revision) const;

  std::map<std::string, std::map<Revision, std::optional<std::string>>> histories_;
  Revision revision_ = 1;
};

// One process's access to a MemoryDatabase, for tests and the simulator. `database` must outlive it.
class MemoryStore final : public KeyValueStore {
 public:
  MemoryStore(EventLoop& loop, MemoryDatabase& database) : loop_(loop), database_(database) {}

  void ReadRange(RangeRequest request, Completion<RangeResult> done) override;
  void Commit(Transaction transaction, Completion<Revision> done) override;

 private:
  EventLoop& loop_;
  MemoryDatabase& database_;
  Lifetime lifetime_;
};

}  // namespace stripecast
