#include "metadata/memory_store.h"

namespace stripecast {

Result<RangeResult> MemoryDatabase::ReadRange(const RangeRequest& request) const {
  if (request.revision > revision_) {
    return MakeError(ErrorCode::kFailedPrecondition, "revision {} exceeds the latest, {}", request.revision, revision_);
  }
  RangeResult result{.revision = request.revision == 0 ? revision_ : request.revision};
  for (auto it = histories_.lower_bound(request.start_key); it != histories_.end() && it->first < request.end_key;
       ++it) {
    auto entry = FindEntry(it->first, result.revision);
    if (!entry || entry->revision < request.min_revision) continue;
    result.has_more = result.entries.size() == request.limit;
    if (result.has_more) break;
    result.entries.push_back(std::move(*entry));
  }
  return result;
}

Result<Revision> MemoryDatabase::Commit(const Transaction& transaction) {
  if (const auto valid = ValidateTransaction(transaction); !valid) return ForwardError(valid);
  for (const auto& [key, expected] : transaction.conditions) {
    const auto entry = FindEntry(key, revision_);
    const auto* value = std::get_if<std::string>(&expected);
    const bool holds = value != nullptr ? entry && entry->value == *value
                                        : (entry ? entry->revision : 0) == std::get<Revision>(expected);
    if (!holds) return MakeError(ErrorCode::kFailedPrecondition, "the metadata key \"{}\" has changed", key);
  }
  if (!transaction.mutations.empty()) ++revision_;
  for (const auto& [key, value, end_key] : transaction.mutations) {
    histories_[key][revision_] = value;
    for (auto it = histories_.upper_bound(key); it != histories_.end() && it->first < end_key; ++it) {
      it->second[revision_] = std::nullopt;
    }
  }
  return revision_;
}

std::optional<KeyValue> MemoryDatabase::FindEntry(const std::string& key, Revision revision) const {
  const auto history = histories_.find(key);
  if (history == histories_.end()) return std::nullopt;
  const auto next = history->second.upper_bound(revision);
  if (next == history->second.begin()) return std::nullopt;
  const auto& [write_revision, value] = *std::prev(next);
  if (!value) return std::nullopt;
  return KeyValue{key, *value, write_revision};
}

void MemoryStore::ReadRange(RangeRequest request, Completion<RangeResult> done) {
  PostResult(loop_, Completion<RangeResult>(lifetime_.Bind(std::move(done))), database_.ReadRange(request));
}

void MemoryStore::Commit(Transaction transaction, Completion<Revision> done) {
  PostResult(loop_, Completion<Revision>(lifetime_.Bind(std::move(done))), database_.Commit(transaction));
}

}  // namespace stripecast
