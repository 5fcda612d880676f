#include "headend/streams/stream_service.h"

#include "headend/accounts/account_routes.h"
#include "headend/accounts/position_backup_routes.h"
#include "headend/accounts/revocation_backup_routes.h"
#include "headend/accounts/shard_balancer.h"
#include "headend/accounts/shard_mover.h"
#include "headend/streams/experience_collector.h"
#include "headend/streams/hint_store.h"
#include "headend/streams/position_exporter.h"
#include "headend/streams/rights_enforcer.h"
#include "headend/streams/stream_coordinator.h"
#include "headend/streams/stream_evacuator.h"
#include "headend/streams/stream_routes.h"
#include "headend/viewing/viewing_routes.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

Result<proto::Topology> ParseTopology(const std::string& reconstruction) {
  if (reconstruction == "default" || reconstruction == "full_chain") return proto::TOPOLOGY_CHAIN;
  if (reconstruction == "fixed_collector") return proto::TOPOLOGY_FIXED_COLLECTOR;
  if (reconstruction == "rotating_collector") return proto::TOPOLOGY_ROTATING_COLLECTOR;
  return MakeError(
      ErrorCode::kInvalidArgument,
      "admission.reconstruction is \"{}\": expected default, full_chain, fixed_collector or rotating_collector",
      reconstruction);
}

std::unexpected<Error> MakeNoOwnerError(GroupIndex group) {
  return MakeError(ErrorCode::kUnavailable, "the streams of group {} are being recovered or moved; retry", group);
}

// What a head-end's owned groups share.
struct SharedServices {
  ClusterView& cluster;
  PeerMonitor& peers;
  StreamRouter& router;
  ShardClient& shards;
  ShardWitness& witness;
  StreamRegistry& registry;
  StreamLimiter& limiter;
  StreamRouter::Executor execute;
};

// The state of one group for one term of ownership, or one claim.
struct OwnedGroup {
  OwnedGroup(StreamContext context, KeyValueStore& store, SharedServices services, GroupIndex group,
             uint64_t claim_number)
      : quorum(context, services.peers, group, claim_number),
        copier(context, services.registry, quorum),
        admission(context, quorum, std::bind_front(&PositionCopier::ScheduleCopy, &copier)),
        coordinator(context, services.router, services.registry, services.limiter, quorum, admission, copier),
        evacuator(context, group, admission, services.execute,
                  std::bind_front(&ExperienceCollector::ForgetStream, &experience)),
        enforcer(context, group, admission, services.execute),
        mover(context, services.cluster, services.shards, group),
        balancer(context, services.shards, services.witness, quorum),
        limit_checks(services.limiter.CheckAccountsOfGroup(group)),
        experience(context, group),
        exporter(context, quorum, [this] { return IsIdle(); }) {
    if (GetQuorumPolicy(context.cluster.FindGroup(group)->config).UsesPositionHints())
      hints.emplace(context, store, group);
  }

  [[nodiscard]] bool IsIdle() const {
    return completions.empty() && admission.HasLease() && admission.GetStatus().admitted_viewers() == 0;
  }

  PositionQuorum quorum;
  PositionCopier copier;
  GroupAdmission admission;
  StreamCoordinator coordinator;
  StreamEvacuator evacuator;
  RightsEnforcer enforcer;
  ShardMover mover;
  ShardBalancer balancer;
  Task<> limit_checks;
  ExperienceCollector experience;
  PositionExporter exporter;
  std::optional<HintStore> hints;
  std::list<RecordCompletion> completions;  // Of the operations in progress.
};

class StreamServiceImpl final : public StreamService {
 public:
  StreamServiceImpl(HeadendContext headend, ClusterView& cluster, CatalogView& catalog, AdmissionOptions options,
                    proto::Topology topology)
      : options_(std::move(options)),
        context_{headend.runtime.loop, headend.rpc_client, cluster, catalog, options_},
        cluster_(cluster),
        store_(headend.store),
        peers_(context_, headend.rpc_server),
        claims_(context_, std::bind_front(&StreamServiceImpl::HandleClaim, this)),
        router_(context_, peers_, claims_, topology, std::bind_front(&StreamServiceImpl::ExecuteOperation, this)),
        routes_(headend, context_, router_, registry_, accounts_, peers_, cluster),
        viewing_routes_(headend, context_, router_, shards_, accounts_),
        account_routes_(headend, context_, router_, accounts_),
        position_routes_(headend, context_, shards_, router_, peers_),
        backup_routes_(headend, context_, shards_, registry_) {
    headend.rpc_server.AddMethod<proto::StreamOperation>(
        Role::kServer, [this](proto::StreamOperation operation, const RpcResponder& responder) {
          ExecuteOperation(std::move(operation), [responder](const Result<proto::StreamRecord>& record) {
            record ? responder.Reply(*record) : responder.Fail(ForwardError(record));
          });
        });
    headend.rpc_server.AddMethod<proto::ExchangeHints>(Role::kServer,
                                                       std::bind_front(&StreamServiceImpl::ExchangeHints, this));
    cluster.AddOwnershipObserver(std::bind_front(&GroupClaims::HandleOwnership, &claims_));
    cluster.SetAdmissionSource([this](GroupIndex index) {
      const OwnedGroup* group = FindRecoveredGroup(index);
      if (group == nullptr) return proto::AdmissionStatus();
      proto::AdmissionStatus status = group->admission.GetStatus();
      group->experience.FillStatus(status);
      return status;
    });
    cluster.AddRemovalCheck([this](GroupIndex index) {
      OwnedGroup* group = FindRecoveredGroup(index);
      if (group == nullptr) return Result<>(MakeNoOwnerError(index));
      const Result<> checked = group->balancer.CheckRemoval();
      return checked ? group->exporter.PrepareRemoval() : checked;
    });
  }

  std::optional<proto::GroupDemand> GetGroupDemand(GroupIndex index) override {
    OwnedGroup* group = FindRecoveredGroup(index);
    return group == nullptr ? std::nullopt : std::optional(group->admission.GetDemand());
  }

  std::optional<ReplicaPins> GetReplicaPins(GroupIndex index, ReplicaId replica) override {
    const OwnedGroup* group = FindRecoveredGroup(index);
    if (group == nullptr || !group->admission.HasLease()) return std::nullopt;
    return group->admission.GetReplicaPins(replica);
  }

  std::optional<FeedCapacity> GetFeedCapacity(GroupIndex index) override {
    const OwnedGroup* group = FindRecoveredGroup(index);
    return group == nullptr ? std::nullopt : std::optional(group->admission.GetFeedCapacity());
  }

  Task<> EnforceRights(proto::TitleRecord title) override {
    proto::StreamOperation operation;
    operation.set_enforced_title_id(title.title_id());
    std::map<GroupIndex, Task<proto::StreamRecord>> calls;
    for (const proto::ReplicaRecord& replica : title.replicas()) {
      const GroupIndex group = replica.info().group();
      if (replica.version() != 0 && replica.state() != proto::REPLICA_STATE_DELETED && !calls.contains(group))
        calls.emplace(group, router_.SendOperation(group, operation));
    }
    Result<> result;
    for (const auto& [group, call] : calls) {
      const auto enforced = co_await call;
      if (!enforced) result = ForwardError(enforced);
    }
    co_return result;
  }

 private:
  OwnedGroup* FindRecoveredGroup(GroupIndex index) {
    const auto group = groups_.find(index);
    if (group == groups_.end()) return nullptr;
    return group->second.admission.IsRecovered() ? &group->second : nullptr;
  }

  void HandleClaim(GroupIndex index, std::optional<uint64_t> claim_number) {
    std::list<RecordCompletion> completions;
    if (auto ended = groups_.extract(index)) completions = std::move(ended.mapped().completions);
    for (RecordCompletion& done : completions) done(MakeNoOwnerError(index));
    if (!claim_number) return;
    groups_.try_emplace(index, context_, store_,
                        SharedServices{cluster_, peers_, router_, shards_, witness_, registry_, limiter_,
                                       std::bind_front(&StreamServiceImpl::ExecuteOperation, this)},
                        index, *claim_number);
  }

  void ExchangeHints(const proto::ExchangeHints& request, const RpcResponder& responder) {
    const auto group = groups_.find(request.group());
    if (group == groups_.end() || !group->second.hints ||
        context_.cluster.FindGroup(request.group())->config.group_id() != request.group_id()) {
      return responder.Fail(MakeNoOwnerError(request.group()));
    }
    group->second.hints->HandleExchange(request, responder);
  }

  void ExecuteOperation(proto::StreamOperation operation, RecordCompletion done) {
    OwnedGroup* group = FindRecoveredGroup(operation.group());
    if (group == nullptr || group->exporter.IsFrozen()) return done(MakeNoOwnerError(operation.group()));
    const auto entry = group->completions.insert(group->completions.end(), std::move(done));
    RecordCompletion finish = [this, group, entry](Result<proto::StreamRecord> record) {
      if (record) AddWindowEnd(context_.catalog, *record);
      RecordCompletion completion = std::move(*entry);
      group->completions.erase(entry);
      completion(std::move(record));
    };
    if (operation.has_enforced_title_id())
      return group->enforcer.EnforceRights(TitleId{operation.enforced_title_id()}, std::move(finish));
    group->coordinator.ExecuteOperation(std::move(operation), std::move(finish));
  }

  AdmissionOptions options_;
  StreamContext context_;
  ClusterView& cluster_;
  KeyValueStore& store_;
  PeerMonitor peers_;
  GroupClaims claims_;
  StreamRouter router_;
  ShardClient shards_{context_};
  ShardWitness witness_{context_.loop, store_};
  StreamRegistry registry_{context_, shards_, witness_, router_};
  AccountDirectory accounts_{context_, shards_, witness_, registry_};
  StreamLimiter limiter_{context_, shards_, router_, peers_};
  StreamRoutes routes_;
  ViewingRoutes viewing_routes_;
  AccountRoutes account_routes_;
  PositionBackupRoutes position_routes_;
  RevocationBackupRoutes backup_routes_;
  std::map<GroupIndex, OwnedGroup> groups_;
  Task<> hint_deletion_ = DeleteHintsOfRemovedGroups(context_, store_);
};

}  // namespace

Result<std::unique_ptr<StreamService>> StreamService::Start(HeadendContext context, ClusterView& cluster,
                                                            CatalogView& catalog, AdmissionOptions options) {
  const auto topology = ParseTopology(options.reconstruction);
  if (!topology) return ForwardError(topology);
  return std::make_unique<StreamServiceImpl>(context, cluster, catalog, std::move(options), *topology);
}

}  // namespace stripecast
