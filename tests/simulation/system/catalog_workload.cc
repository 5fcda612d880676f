#include "tests/simulation/system/catalog_workload.h"

#include <spdlog/spdlog.h>

#include "io/loop_tasks.h"
#include "tests/simulation/system/invariant.h"

namespace stripecast {
namespace {

constexpr int kChangingTitleCount = 3;

std::string DescribeResult(const auto& result) { return result ? "acknowledged" : result.error().message; }

}  // namespace

CatalogWorkload::CatalogWorkload(SimulatedCluster& cluster)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random()),
      headends_(cluster.CreateClient(process_)),
      titles_(TitleClient::Create(process_.runtime(), *headends_, cluster.token())) {
  for (uint32_t index = 0; index <= cluster.group_count(); ++index) {
    clients_.AddTask(SaveTitle(fmt::format("constant-{}", index)));
    world_.RunUntil([this] { return clients_.running_count() == 0; });
    CheckInvariant(!clients_.HasFailed(), "Liveness: an ingest into a healthy cluster failed");
    constant_titles_.push_back(&contents_.back());
  }
  // A later change hides the loss of an earlier one, so some titles change rarely.
  for (int index = 0; index < kChangingTitleCount; ++index) {
    const std::string name = fmt::format("changing-{}", index);
    possible_contents_[name] = {nullptr};
    clients_.AddTask(RepeatStep(2s * (1 << (2 * index)), [this, name] {
      return random_.DrawBoolean(0.7) ? SaveTitle(name) : DeleteTitle(name);
    }));
    clients_.AddTask(RepeatStep(2s, [this, name] { return ReadTitle(name); }));
  }
  clients_.AddTask(RepeatStep(6s, [this] { return tracks_.ChangeTracks(); }));
  clients_.AddTask(RepeatStep(4s, [this] { return UseStream(); }));
  if (random_.DrawBoolean(0.8)) clients_.AddTask(RepeatStep(8s, [this] { return ChangeGroups(); }));
  if (random_.DrawBoolean()) clients_.AddTask(RepeatStep(30s, [this] { return ReplaceNode(); }));
}

void CatalogWorkload::StopClients() {
  is_stopping_ = true;
  CheckInvariant(world_.RunUntil([this] { return clients_.running_count() == 0; }), "Liveness: a request never ends");
  CheckInvariant(violation_.empty(), "{}", violation_);
}

Task<> CatalogWorkload::RepeatStep(Duration max_delay, std::function<Task<>()> run_step) {
  while (true) {
    co_await SleepFor(process_.loop(), random_.DrawDuration({}, max_delay));
    if (is_stopping_) co_return {};
    co_await run_step();
  }
}

Task<Json> CatalogWorkload::CallApi(const char* method, const std::string& target, const Json& body) {
  return CallAsync<Json>([&](Completion<Json> done) { headends_->Call({method, target, body}, std::move(done)); });
}

Task<> CatalogWorkload::SaveTitle(std::string name) {
  const SyntheticTitle& content = contents_.emplace_back(SyntheticTitle::Generate(name, random_));
  const std::vector<UnitSourceFactory> renditions(random_.DrawInteger(1, 2),
                                                  [&content] { return content.CreateSource(); });
  const IngestRequest request{.name = name, .renditions = renditions, .replace = true};
  ++started_change_counts_[name];
  possible_contents_[name].insert(&content);
  const auto result = co_await CallAsync<IngestResult>(&TitleClient::IngestTitle, *titles_, request);
  spdlog::info("saving {} as version {}: {}", name, result ? result->title.version() : 0, DescribeResult(result));
  if (!result) co_return ForwardError(result);
  possible_contents_[name] = {&content};
  if (!contents_by_version_.try_emplace({result->title.title_id(), result->title.version()}, &content).second) {
    violation_ = fmt::format("Durability: version {} of {} was reused", result->title.version(), name);
  }
  co_return {};
}

Task<> CatalogWorkload::DeleteTitle(std::string name) {
  ++started_change_counts_[name];
  const bool may_be_absent = !possible_contents_[name].insert(nullptr).second;
  Result<> result = co_await CallAsync(&CatalogApi::DeleteTitle, catalog_, name);
  spdlog::info("deleting {}: {}", name, DescribeResult(result));
  if (result) {
    possible_contents_[name] = {nullptr};
  } else if (result.error().code == ErrorCode::kNotFound && !may_be_absent) {
    violation_ = fmt::format("Durability: {} was acknowledged but is not found", name);
  }
  co_return result;
}

Task<const SyntheticTitle*> CatalogWorkload::ExportContent(std::string name) {
  std::string bytes;
  const ExportRequest request{.name = name, .sink = [&bytes](ByteSpan unit) {
                                bytes += AsText(unit);
                                return Result<>();
                              }};
  const auto title = co_await CallAsync<proto::TitleInfo>(&TitleClient::ExportTitle, *titles_, request);
  if (!title && title.error().code == ErrorCode::kNotFound) co_return nullptr;
  if (!title) co_return ForwardError(title);
  for (const SyntheticTitle& content : contents_) {
    if (content.name == name && content.ConcatenateUnits() == bytes) co_return &content;
  }
  violation_ = fmt::format("Integrity: version {} of {} has content that was never saved", title->version(), name);
  co_return MakeError(ErrorCode::kDataLoss, "{}", violation_);
}

// A read may fail during faults, but an answer must reflect every change that was acknowledged before it began.
Task<> CatalogWorkload::ReadTitle(std::string name) {
  const std::set<const SyntheticTitle*> expected_contents = possible_contents_[name];
  const uint64_t change_count = started_change_counts_[name];
  const auto content = co_await ExportContent(name);
  if (!content) {
    spdlog::info("reading {}: {}", name, content.error().message);
    co_return ForwardError(content);
  }
  if (change_count == started_change_counts_[name] && !expected_contents.contains(*content)) {
    violation_ = fmt::format("Durability: a read of {} found {}, which undoes an acknowledged change", name,
                             *content != nullptr ? "an earlier version" : "no title");
    spdlog::info("{}", violation_);
  }
  co_return {};
}

// A reservation delays a drain by 30 s, so admissions become rare after the first few.
Task<> CatalogWorkload::UseStream() {
  const bool is_new = streams_.size() < 4 || random_.DrawBoolean(0.05);
  if (is_new) {
    const SyntheticTitle& title = *random_.DrawElement(constant_titles_);
    streams_.emplace_back().request = {{"title", title.name},
                                       {"idempotency_key", std::to_string(random_.Generate())},
                                       {"start_s", random_.DrawInteger(0, title.start_times.back() / 1s)}};
  }
  Stream& stream = is_new ? streams_.back() : random_.DrawElement(streams_);
  Result<Json> response;
  if (stream.id.empty() || random_.DrawBoolean(0.1)) {
    response = co_await CallApi("POST", "/v1/streams", stream.request);
    if (response && stream.id.empty()) stream.id = response->at("stream_id");
    if (response && response->at("stream_id") != stream.id)
      violation_ = "Admission: one idempotency_key has two streams";
  } else if (random_.DrawBoolean(0.1)) {
    response = co_await CallApi("DELETE", "/v1/streams/" + stream.id);
    spdlog::info("revoking {}: {}", stream.id, DescribeResult(response));
    if (response) stream.is_revoked = true;
  } else {
    response = co_await CallApi("GET", "/v1/streams/" + stream.id);
  }
  if (!response && response.error().code == ErrorCode::kNotFound) violation_ = "Position: " + response.error().message;
  co_return {};
}

Task<> CatalogWorkload::ChangeGroups() {
  const auto status = co_await CallApi("GET", "/v1/status");
  if (!status) co_return {};
  const Json& groups = status->at("groups");
  const auto draining =
      std::find_if(groups.begin(), groups.end(), [](const Json& group) { return group.at("is_draining") == true; });
  if (draining != groups.end()) {
    const GroupIndex index = draining->at("group");
    const auto removed = co_await CallApi("DELETE", fmt::format("/v1/groups/{}", index));
    spdlog::info("removing group {}: {}", index, DescribeResult(removed));
    if (removed) removed_groups_.insert(index);
  } else if (groups.size() < cluster_.group_count()) {
    const Json request = {{"count", cluster_.group_count()}};
    const auto formed = co_await CallApi("POST", "/v1/groups", request);
    spdlog::info("adding a group: {}", DescribeResult(formed));
  } else {
    const GroupIndex index = groups.at(random_.DrawInteger(0, groups.size() - 1)).at("group");
    co_await CallApi("PUT", fmt::format("/v1/groups/{}/drain", index));
  }
  co_return {};
}

Task<> CatalogWorkload::ReplaceNode() {
  const auto nodes = cluster_.ListServers("node");
  co_await CallApi("POST", fmt::format("/v1/nodes/{}/replace", random_.DrawElement(nodes)->host().name));
  co_return {};
}

Json CatalogWorkload::FetchGroups() {
  const auto fetch_status = [this](auto done) { headends_->Call({.target = "/v1/status"}, done); };
  return RequireSuccess(world_.Await<Json>(fetch_status), "Liveness: reading the status").at("groups");
}

std::set<ReplicaId> CatalogWorkload::FetchReplicaIds() {
  std::set<ReplicaId> ids;
  std::vector<std::string> names{TrackWorkload::kTitleName};
  for (const auto& entry : possible_contents_) names.push_back(entry.first);
  for (const std::string& name : names) {
    const auto location = world_.Await<proto::TitleLocation>([&](auto done) { catalog_.LocateTitle(name, done); });
    if (!location) continue;
    for (const auto& replica : location->replicas()) ids.insert(ReplicaId{replica.replica().replica_id()});
  }
  return ids;
}

std::string CatalogWorkload::FindMissingCopy() {
  const auto is_active = [](const Json& group) { return group.at("is_draining") == false; };
  const Json groups = FetchGroups();
  const size_t active_count = std::count_if(groups.begin(), groups.end(), is_active);
  return active_count == 0 ? "" : tracks_.FindMissingCopy(std::min<size_t>(active_count, 2));
}

void CatalogWorkload::CheckAcknowledgedChanges() {
  CheckTitles();
  tracks_.CheckTracks();
  for (const Json& group : FetchGroups()) {
    const GroupIndex index = group.at("group");
    CheckInvariant(!removed_groups_.contains(index), "Durability: group {} exists after its removal", index);
  }
  CheckStreams();
}

void CatalogWorkload::CheckTitles() {
  for (const auto& entry : possible_contents_) {
    TaskGroup reads;
    reads.AddTask(ReadTitle(entry.first));
    world_.RunUntil([&] { return reads.running_count() == 0; });
    CheckInvariant(violation_.empty(), "{}", violation_);
    CheckInvariant(reads.running_count() == 0 && !reads.HasFailed(), "Durability: the export of {} failed",
                   entry.first);
  }
}

void CatalogWorkload::CheckStreams() {
  for (const Stream& stream : streams_) {
    if (stream.id.empty()) continue;
    const auto look_up = [&](auto done) { headends_->Call({.target = "/v1/streams/" + stream.id}, done); };
    const Json info = RequireSuccess(world_.Await<Json>(look_up), "Position: the lookup of a stream");
    CheckInvariant(info.at("position_s") == stream.request.at("start_s"), "Position: stream {} has moved", stream.id);
    CheckInvariant(!stream.is_revoked || info.at("state") == "revoked", "Access: stream {} is not revoked", stream.id);
  }
}

}  // namespace stripecast
