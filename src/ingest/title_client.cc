#include "ingest/title_client.h"

#include "ingest/title_operations.h"
#include "ingest/upload/change_confirmation.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

class TitleClientImpl final : public TitleClient {
 public:
  TitleClientImpl(Runtime runtime, HeadendClient& headends, std::string token, std::string publish_query)
      : catalog_(headends, std::move(publish_query)),
        nodes_(RpcClient::Create(runtime, [token = std::move(token)] { return token; })),
        context_{runtime.loop, headends, catalog_, *nodes_} {}

  void IngestTitle(IngestRequest request, Completion<IngestResult> done) override {
    operations_.AddTask(CompleteOperation(RunIngest(context_, std::move(request)), std::move(done)));
  }

  void ExportTitle(ExportRequest request, Completion<proto::TitleInfo> done) override {
    operations_.AddTask(CompleteOperation(RunExport(context_, std::move(request)), std::move(done)));
  }

  void FetchManifests(std::string name, Completion<TitleManifests> done) override {
    operations_.AddTask(CompleteOperation(RunManifestFetch(context_, std::move(name)), std::move(done)));
  }

  void AddTracks(AddTracksRequest request, Completion<TrackChange> done) override {
    operations_.AddTask(CompleteOperation(RunTrackAddition(context_, std::move(request)), std::move(done)));
  }

  void RemoveTracks(std::string name, std::vector<uint64_t> track_ids, Completion<TrackChange> done) override {
    operations_.AddTask(
        CompleteOperation(RunTrackRemoval(context_, std::move(name), std::move(track_ids)), std::move(done)));
  }

  void ConvertTitle(ConvertRequest request, Completion<TrackChange> done) override {
    operations_.AddTask(CompleteOperation(RunConversion(context_, std::move(request)), std::move(done)));
  }

  void ConfirmTitle(std::string name, Completion<proto::TitleInfo> done) override {
    const auto confirm = [this, name] {
      return CallAsync<proto::TitleInfo>(&CatalogApi::ConfirmTitle, catalog_, name);
    };
    operations_.AddTask(CompleteOperation(SendAfterPreparedCopies(context_, name, confirm), std::move(done)));
  }

  void VerifyTitle(std::string name, Completion<VerifyResult> done) override {
    operations_.AddTask(CompleteOperation(RunVerification(context_, std::move(name)), std::move(done)));
  }

  void ListOrphanedTitles(Completion<std::vector<proto::TitleInfo>> done) override {
    operations_.AddTask(CompleteOperation(RunOrphanedListing(context_), std::move(done)));
  }

 private:
  template <typename T>
  Task<> CompleteOperation(Task<T> operation, Completion<T> done) {
    auto result = co_await operation;
    PostResult(context_.loop, Completion<T>(lifetime_.Bind(std::move(done))), std::move(result));
    co_return {};
  }

  CatalogApi catalog_;
  std::unique_ptr<RpcClient> nodes_;
  TitleContext context_;
  Lifetime lifetime_;
  TaskGroup operations_;
};

}  // namespace

std::unique_ptr<TitleClient> TitleClient::Create(Runtime runtime, HeadendClient& headends, std::string token,
                                                 std::string publish_query) {
  return std::make_unique<TitleClientImpl>(runtime, headends, std::move(token), std::move(publish_query));
}

}  // namespace stripecast
