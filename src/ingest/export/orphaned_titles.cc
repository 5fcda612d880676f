// Finds the titles of abandoned groups in the markers that their former nodes have kept.
#include <ranges>
#include <set>

#include "base/quote.h"
#include "client/api/headend_client.h"
#include "ingest/export/orphaned_replica_reader.h"
#include "ingest/title_operations.h"
#include "protocol/replica_marker.h"
#include "protocol/storage.pb.h"
#include "protocol/title_name.h"
#include "protocol/title_tracks.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kPageTimeout = 10s;

using Markers = std::vector<proto::ReplicaMarker>;

struct Inventory {
  std::map<uint64_t, proto::ReplicaMarker> markers_by_replica;
  std::map<GroupIndex, std::set<std::string>> addresses_by_group;
};

Task<Markers> FetchMarkers(RpcClient& client, std::string address) {
  Markers markers;
  proto::ListMarkersRequest request;
  do {
    auto page = co_await CallRpc<proto::MarkerPage>(client, address, request, kPageTimeout);
    if (!page) co_return ForwardError(page);
    std::ranges::move(*page->mutable_markers(), std::back_inserter(markers));
    request.set_after_replica_id(page->next_after_replica_id());
  } while (request.after_replica_id() != 0);
  co_return markers;
}

// A node that answered during its group's abandonment is a spare, and has its files until it gets another slot.
Task<Inventory> ReadInventory(const TitleContext& context) {
  const ApiRequest request{.target = "/v1/status"};
  const auto status = co_await CallAsync<Json>(&HeadendClient::Call, context.headends, request);
  if (!status) co_return ForwardError(status);
  Inventory inventory;
  Error error{ErrorCode::kNotFound, "no node is orphaned; start the nodes of the abandoned group"};
  bool has_answer = false;
  for (const std::string_view state : {"orphaned", "spare"}) {
    for (const Json& node : status->at("nodes")) {
      if (node.at("state").get<std::string>() != state) continue;
      const std::string address = node.at("internal_address");
      auto markers = co_await FetchMarkers(context.nodes, address);
      has_answer |= markers.has_value();
      if (!markers) error = markers.error();
      for (proto::ReplicaMarker& marker : std::move(markers).value_or(Markers())) {
        const GroupIndex group = marker.replica().group();
        if (state == "spare" && !inventory.addresses_by_group.contains(group)) continue;
        inventory.addresses_by_group[group].insert(address);
        proto::ReplicaMarker& newest = inventory.markers_by_replica[marker.replica().replica_id()];
        if (SupersedesMarker(marker, newest)) newest = std::move(marker);
      }
    }
    if (!has_answer) co_return std::unexpected(error);
  }
  co_return inventory;
}

// Returns the commit markers of each title's current version, by the title's normalized name.
std::map<std::string, Markers> SelectCurrentMarkers(const Inventory& inventory) {
  std::map<std::string, Markers> titles;
  for (const proto::ReplicaMarker& marker : inventory.markers_by_replica | std::views::values) {
    // Version 0 is that of an aborted ingest.
    if (marker.title().version() != 0) titles[NormalizeTitleName(marker.title().name())].push_back(marker);
  }
  for (Markers& markers : titles | std::views::values) {
    const proto::ReplicaMarker latest = std::ranges::max(markers, {}, &proto::ReplicaMarker::revision);
    std::erase_if(markers, [&latest](const proto::ReplicaMarker& marker) {
      return !IsCommitMarker(marker) || marker.title().title_id() != latest.title().title_id() ||
             marker.title().version() != latest.current_version();
    });
  }
  std::erase_if(titles, [](const auto& title) { return title.second.empty(); });
  return titles;
}

// `markers` are of one version, and each has the entry of only its own track.
proto::TitleInfo UniteMarkers(const Markers& markers) {
  proto::TitleInfo title = std::ranges::max(markers, {}, [](const proto::ReplicaMarker& marker) {
                             return GetCurrentRevision(marker.title()).revision();
                           }).title();
  for (const proto::ReplicaMarker& marker : markers) {
    if (HasTracks(title)) FillStubs(marker.title(), title);
  }
  return title;
}

// The group's final configuration has no slots, so only the names of a node's files tell which one it held.
Task<proto::ReplicaLocation> LocateReplica(RpcClient& client, const proto::ReplicaInfo& replica,
                                           const std::set<std::string>& addresses) {
  proto::ReplicaLocation location;
  *location.mutable_replica() = replica;
  proto::GroupConfig& group = *location.mutable_group();
  group.set_group(replica.group());
  group.set_parity_count(replica.parity_count());
  group.mutable_file_retention();
  for (SlotIndex slot = 0; slot < replica.group_size(); ++slot) {
    std::map<std::string, Task<Buffer>> calls;
    for (const std::string& address : addresses)
      calls.emplace(address, FetchFormerManifest(client, address, replica, slot));
    proto::SlotAssignment& assignment = *group.add_slots();
    for (const auto& call : calls) {
      const auto manifest = co_await call.second;
      // The pieces beside a corrupt manifest may be intact.
      if (manifest || (manifest.error().code == ErrorCode::kDataLoss && assignment.internal_address().empty())) {
        assignment.set_internal_address(call.first);
      }
    }
  }
  co_return location;
}

bool HasAllParts(const proto::TitleLocation& title) {
  return std::ranges::all_of(ListCurrentParts(title.title()), [&title](uint32_t part) {
    return std::ranges::any_of(title.replicas(),
                               [part](const auto& location) { return GetPartIndex(location.replica()) == part; });
  });
}

}  // namespace

Task<std::vector<proto::TitleInfo>> RunOrphanedListing(const TitleContext& context) {
  const auto inventory = co_await ReadInventory(context);
  if (!inventory) co_return ForwardError(inventory);
  std::vector<proto::TitleInfo> titles;
  for (const auto& [name, markers] : SelectCurrentMarkers(*inventory)) titles.push_back(UniteMarkers(markers));
  co_return titles;
}

Task<proto::TitleLocation> LocateOrphanedTitle(const TitleContext& context, std::string name) {
  const auto inventory = co_await ReadInventory(context);
  if (!inventory) co_return ForwardError(inventory);
  const Markers markers = SelectCurrentMarkers(*inventory)[NormalizeTitleName(name)];
  if (markers.empty()) {
    co_return MakeError(ErrorCode::kNotFound, "no orphaned node has a title {}; see `stripecast titles --orphaned`",
                        QuoteText(name));
  }
  proto::TitleLocation title;
  *title.mutable_title() = UniteMarkers(markers);
  for (const proto::ReplicaMarker& marker : markers) {
    const auto& addresses = inventory->addresses_by_group.at(marker.replica().group());
    auto replica = co_await LocateReplica(context.nodes, marker.replica(), addresses);
    *title.add_replicas() = std::move(*replica);
  }
  // The version's other renditions may be in groups that remain. A complete version there, such as a restored one, is
  // no part of the orphaned title.
  const auto listed = co_await CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, context.catalog, name);
  if (listed && listed->title().title_id() == title.title().title_id() &&
      listed->title().version() == title.title().version() && !(HasAllParts(*listed) && HasAllParts(title))) {
    title.mutable_replicas()->MergeFrom(listed->replicas());
  }
  co_return title;
}

}  // namespace stripecast
