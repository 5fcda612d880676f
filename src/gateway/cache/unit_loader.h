#pragma once

#include "gateway/cache/unit_cache.h"

namespace stripecast {

// One event loop's access to the groups, and through the gateway's cache to their units. Not thread-safe.
class UnitLoader {
 public:
  struct Request {
    std::shared_ptr<GroupClient> group;
    std::shared_ptr<const SourceLayout> layout;
    UnitIndex unit = 0;
    UnitUse use = UnitUse::kFinal;
    bool is_for_cdn = false;
    FetchClaim claim;
    // Runs if the request starts a fetch, which otherwise costs the nodes nothing.
    std::function<void()> on_fetch = [] {};
  };

  // `cache` must outlive the source.
  UnitLoader(Runtime runtime, UnitCache& cache) : runtime_(runtime), cache_(cache) {}

  // Sets the backend token for the nodes.
  void SetToken(std::string token) { token_ = std::move(token); }
  // See GroupClient::AddAddresses. The connections last until a while after the last use of the result.
  std::shared_ptr<GroupClient> ConnectGroup(const proto::GroupConfig& config);
  // Call about once a second.
  void CloseIdleGroups();
  [[nodiscard]] size_t CountConnections() const;

  // See UnitCache.
  [[nodiscard]] bool HasUnit(const SourceLayout& layout, UnitIndex unit, bool is_for_cdn, GroupIndex group) const {
    return cache_.HasUnit({{layout.content_id, unit, is_for_cdn}, group, layout.map.seed});
  }
  // The caller must check its StreamLease before it passes the unit on. A fetch continues if the task is destroyed.
  Task<Buffer> ReadUnit(Request request);

 private:
  struct Group {
    std::shared_ptr<GroupClient> client;
    TimePoint use_time;
  };

  void AwaitUnit(const UnitKey& key, const Request& request, Completion<Buffer> done);

  Runtime runtime_;
  UnitCache& cache_;
  std::string token_;
  std::map<GroupIndex, Group> groups_;
  std::map<FetchKey, UnitFetch> fetches_;
  Lifetime lifetime_;
};

}  // namespace stripecast
