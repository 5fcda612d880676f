#include "metadata/etcd_store.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "metadata/etcd_session.h"

namespace stripecast {
namespace {

using nlohmann::json;

// Longer than a paged read of the largest catalog, which needs its first revision throughout.
constexpr Duration kRevisionRetention = 1min;

// etcd encodes 64-bit integers as strings and bytes as base64, and omits default values. Both functions may throw.
Revision DecodeRevision(const json& text) { return std::stoll(text.get<std::string>()); }

std::string DecodeBytes(const json& object, const char* key) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(key, ""), &bytes)) throw std::invalid_argument("invalid base64");
  return bytes;
}

class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(Runtime runtime, EtcdOptions options, const std::string& cluster_id)
      : loop_(runtime.loop),
        key_prefix_(fmt::format("/stripecast/{}/", cluster_id)),
        session_(runtime, std::move(options), key_prefix_),
        compaction_timer_(loop_.CreateTimer([this] { CompactHistory(); })) {}

  void ReadRange(RangeRequest request, Completion<RangeResult> done) override {
    const json body = {{"key", EncodeKey(request.start_key)},
                       {"range_end", EncodeKey(request.end_key)},
                       {"limit", request.limit},
                       {"revision", request.revision},
                       {"min_mod_revision", request.min_revision}};
    auto decode = [this, revision = request.revision](json& response) -> Result<RangeResult> {
      RangeResult page{.has_more = response.value("more", false),
                       .revision = revision != 0 ? revision : last_revision_};
      for (const json& entry : response["kvs"]) {
        page.entries.push_back({DecodeBytes(entry, "key").substr(key_prefix_.size()), DecodeBytes(entry, "value"),
                                DecodeRevision(entry.at("mod_revision"))});
      }
      return page;
    };
    CallAndDecode({"/v3/kv/range", body, /*is_read_only=*/true}, decode, std::move(done));
  }

  void Commit(Transaction transaction, Completion<Revision> done) override {
    if (const auto valid = ValidateTransaction(transaction); !valid) {
      return PostResult(loop_, Completion<Revision>(lifetime_.Bind(std::move(done))), ForwardError(valid));
    }
    json body = {{"compare", json::array()}, {"success", json::array()}};
    for (const Condition& condition : transaction.conditions) body["compare"].push_back(EncodeCondition(condition));
    for (const Mutation& mutation : transaction.mutations) body["success"].push_back(EncodeMutation(mutation));
    // etcd evaluates a transaction without operations on one member, which may be stale. A read makes it linearizable.
    if (transaction.mutations.empty()) body["success"].push_back({{"request_range", {{"key", EncodeKey("")}}}});
    auto decode = [this](const json& response) -> Result<Revision> {
      if (response.value("succeeded", false)) return last_revision_;
      return MakeError(ErrorCode::kFailedPrecondition, "the metadata was changed concurrently");
    };
    CallAndDecode({"/v3/kv/txn", std::move(body)}, decode, std::move(done));
  }

 private:
  [[nodiscard]] std::string EncodeKey(const std::string& key) const { return absl::Base64Escape(key_prefix_ + key); }

  [[nodiscard]] json EncodeCondition(const Condition& condition) const {
    if (const auto* value = std::get_if<std::string>(&condition.expected)) {
      return {{"key", EncodeKey(condition.key)}, {"target", "VALUE"}, {"value", absl::Base64Escape(*value)}};
    }
    return {
        {"key", EncodeKey(condition.key)}, {"target", "MOD"}, {"mod_revision", std::get<Revision>(condition.expected)}};
  }

  [[nodiscard]] json EncodeMutation(const Mutation& mutation) const {
    json operation = {{"key", EncodeKey(mutation.key)}};
    if (mutation.value) operation["value"] = absl::Base64Escape(*mutation.value);
    if (!mutation.end_key.empty()) operation["range_end"] = EncodeKey(mutation.end_key);
    return {{mutation.value ? "request_put" : "request_delete_range", std::move(operation)}};
  }

  template <typename T, typename Decoder>
  void CallAndDecode(EtcdRequest request, Decoder decode, Completion<T> done) {
    session_.Call(std::move(request), [this, decode, done = std::move(done)](Result<json> response) mutable {
      if (!response) return done(ForwardError(response));
      Result<T> result;
      try {
        last_revision_ = DecodeRevision(response->at("header").at("revision"));
        ScheduleCompaction();
        result = decode(*response);
      } catch (const std::exception& error) {
        result = MakeError(ErrorCode::kUnavailable, "malformed response from etcd: {}", error.what());
      }
      done(std::move(result));
    });
  }

  void ScheduleCompaction() {
    if (compaction_timer_->IsRunning()) return;
    next_compaction_revision_ = last_revision_;
    compaction_timer_->StartAfter(kRevisionRetention);
  }

  // It fails with kFailedPrecondition if another head-end has compacted further.
  void CompactHistory() {
    session_.Call({"/v3/kv/compaction", {{"revision", next_compaction_revision_}}}, [](const Result<json>& response) {
      if (response || response.error().code == ErrorCode::kFailedPrecondition) return;
      spdlog::warn(
          "cannot compact etcd's history, which grows until etcd is full: {}; give etcd.user the root role, or start "
          "etcd with --auto-compaction-retention",
          response.error().message);
    });
  }

  EventLoop& loop_;
  std::string key_prefix_;
  EtcdSession session_;
  Revision last_revision_ = 0;  // Of the most recent response.
  Revision next_compaction_revision_ = 0;
  std::unique_ptr<Timer> compaction_timer_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<KeyValueStore>> CreateEtcdStore(Runtime runtime, EtcdOptions options,
                                                       const std::string& cluster_id) {
  if (options.endpoints.empty()) return MakeError(ErrorCode::kInvalidArgument, "etcd.endpoints must not be empty");
  return std::make_unique<EtcdStore>(runtime, std::move(options), cluster_id);
}

}  // namespace stripecast
