#include "gateway/cache/unit_loader.h"

namespace stripecast {
namespace {

constexpr Duration kIdleGroupTimeout = 5min;

}  // namespace

std::shared_ptr<GroupClient> UnitLoader::ConnectGroup(const proto::GroupConfig& config) {
  Group& group = groups_[config.group()];
  if (!group.client) group.client = std::make_shared<GroupClient>(runtime_, token_);
  group.client->AddAddresses(config);
  group.use_time = runtime_.loop.Now();
  return group.client;
}

void UnitLoader::CloseIdleGroups() {
  const TimePoint now = runtime_.loop.Now();
  for (auto& [index, group] : groups_) {
    if (group.client.use_count() > 1) group.use_time = now;
  }
  std::erase_if(groups_, [now](const auto& entry) { return now > entry.second.use_time + kIdleGroupTimeout; });
}

size_t UnitLoader::CountConnections() const {
  size_t count = 0;
  for (const auto& [index, group] : groups_) count += group.client->config().slots_size();
  return count;
}

Task<Buffer> UnitLoader::ReadUnit(Request request) {
  const UnitKey key{request.layout->content_id, request.unit, request.is_for_cdn};
  if (Buffer data = cache_.FindUnit(key, request.use, runtime_.loop.Now()); !data.empty()) co_return data;
  while (true) {
    const auto arrival = CallAsync<Buffer>([&](Completion<Buffer> done) { AwaitUnit(key, request, std::move(done)); });
    Result<Buffer> data = co_await arrival;
    // The error of a fetch under another reader's ticket says nothing about this one.
    if (!data || !data->empty()) co_return data;
  }
}

void UnitLoader::AwaitUnit(const UnitKey& key, const Request& request, Completion<Buffer> done) {
  const FetchKey fetch_key(key, request.claim.group, request.layout->map.seed);
  auto raise_claim = lifetime_.Bind([this, fetch_key](FetchClaim claim) {
    if (const auto fetch = fetches_.find(fetch_key); fetch != fetches_.end())
      fetch->second.RaiseClaim(std::move(claim));
  });
  if (!cache_.AwaitUnit(fetch_key,
                        {runtime_.loop, request.use, request.claim, std::move(done), std::move(raise_claim)}))
    return;
  request.on_fetch();
  fetches_.try_emplace(fetch_key, request.group, request.layout, request.unit, request.claim,
                       [this, fetch_key](const Result<Buffer>& data) {
                         const std::string ticket = fetches_.at(fetch_key).claim().ticket;
                         fetches_.erase(fetch_key);
                         cache_.CompleteFetch(fetch_key, ticket, data, runtime_.loop.Now());
                       });
}

}  // namespace stripecast
