#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/callback.h"

namespace stripecast {

// Counts the transactions of a store. It starts again from a low value if the store is wiped or restored.
using Revision = int64_t;

// etcd's default limits, with room for its encoding. A transaction beyond them fails with kInvalidArgument.
constexpr size_t kMaxTransactionOperations = 128;  // For conditions and for mutations, each.
constexpr size_t kMaxTransactionBytes = size_t{1400} << 10;

struct KeyValue {
  std::string key;
  std::string value;
  Revision revision = 0;  // Of the last write to this key.
};

struct RangeRequest {
  std::string start_key;
  std::string end_key;  // Exclusive.
  uint32_t limit = 1000;
  Revision revision = 0;      // 0 reads the latest one. Older revisions are readable for at least 5 minutes.
  Revision min_revision = 0;  // Omits the keys that were last written before it; the store still scans the whole range.
};

struct RangeResult {
  std::vector<KeyValue> entries;  // Sorted by key.
  bool has_more = false;
  Revision revision = 0;  // The revision that was read.
};

// Holds if the key has the expected revision (0: it does not exist), or exists with the expected value.
struct Condition {
  std::string key;
  std::variant<Revision, std::string> expected;
};

struct Mutation {
  std::string key;
  std::optional<std::string> value;  // nullopt deletes the key.
  std::string end_key;               // If set, a deletion covers every key from `key` up to this one, exclusive.
};

struct Transaction {
  std::vector<Condition> conditions;
  std::vector<Mutation> mutations;  // At most one for each key.
};

// A linearizable, ordered map of byte strings. Every operation completes within a few seconds. Destruction drops the
// pending completions.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // Reads one page. Fails with kFailedPrecondition if `request.revision` is no longer available.
  virtual void ReadRange(RangeRequest request, Completion<RangeResult> done) = 0;

  // Applies all mutations if all conditions hold, and returns the new revision. Fails with kFailedPrecondition if a
  // condition does not hold. After kUnavailable the outcome is unknown: the transaction may even apply later.
  virtual void Commit(Transaction transaction, Completion<Revision> done) = 0;

  // Reads every page of `request` at one revision.
  void ReadAllPages(const RangeRequest& request, Completion<RangeResult> done);
};

RangeRequest MakePrefixRange(const std::string& prefix);
// Returns the request for the page after `page`, at the same revision. Requires `page.has_more`.
RangeRequest MakeNextPageRange(RangeRequest request, const RangeResult& page);

// Checks the limits above and that no key is mutated twice.
Result<> ValidateTransaction(const Transaction& transaction);

}  // namespace stripecast
