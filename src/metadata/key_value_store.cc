#include "metadata/key_value_store.h"

#include <algorithm>
#include <iterator>
#include <set>

namespace stripecast {
namespace {

void AppendPages(KeyValueStore& store, const RangeRequest& request, std::vector<KeyValue> entries,
                 Completion<RangeResult> done) {
  store.ReadRange(request, [&store, request, entries = std::move(entries),
                            done = std::move(done)](Result<RangeResult> page) mutable {
    if (!page) return done(std::move(page));
    const RangeRequest next_request = page->has_more ? MakeNextPageRange(request, *page) : request;
    std::ranges::move(page->entries, std::back_inserter(entries));
    if (page->has_more) return AppendPages(store, next_request, std::move(entries), std::move(done));
    done(RangeResult{.entries = std::move(entries), .revision = page->revision});
  });
}

}  // namespace

void KeyValueStore::ReadAllPages(const RangeRequest& request, Completion<RangeResult> done) {
  AppendPages(*this, request, {}, std::move(done));
}

RangeRequest MakePrefixRange(const std::string& prefix) {
  std::string end_key = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (end_key.empty()) return {.start_key = prefix, .end_key = prefix + '\xff'};
  ++end_key.back();
  return {.start_key = prefix, .end_key = end_key};
}

RangeRequest MakeNextPageRange(RangeRequest request, const RangeResult& page) {
  request.start_key = page.entries.back().key + '\0';
  request.revision = page.revision;
  return request;
}

Result<> ValidateTransaction(const Transaction& transaction) {
  size_t byte_count = 0;
  for (const auto& [key, expected] : transaction.conditions) {
    const auto* value = std::get_if<std::string>(&expected);
    byte_count += key.size() + (value != nullptr ? value->size() : 0);
  }
  std::set<std::string_view> keys;
  for (const auto& [key, value, end_key] : transaction.mutations) {
    if (!keys.insert(key).second) {
      return MakeError(ErrorCode::kInvalidArgument, "a transaction mutates the key \"{}\" twice", key);
    }
    byte_count += key.size() + end_key.size() + (value ? value->size() : 0);
  }
  const size_t operation_count = std::max(transaction.conditions.size(), transaction.mutations.size());
  if (operation_count > kMaxTransactionOperations || byte_count > kMaxTransactionBytes) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a transaction of {} operations and {} bytes exceeds the limit of {} operations and {} bytes",
                     operation_count, byte_count, kMaxTransactionOperations, kMaxTransactionBytes);
  }
  return {};
}

}  // namespace stripecast
