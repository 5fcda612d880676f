#include "tools/load/title_transfer.h"

#include <atomic>

#include "client/api/catalog_api.h"
#include "ingest/title_client.h"
#include "tools/load/threads.h"

namespace stripecast {
namespace {

// The work that the threads share.
struct TransferQueue {
  TransferKind kind;
  std::span<const GeneratedTitle> titles;
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failure = false;
};

class TransferWorker {
 public:
  TransferWorker(const ClusterAccess& access, TransferQueue& queue)
      : queue_(queue),
        cluster_(access),
        client_(TitleClient::Create(cluster_.system->GetRuntime(), *cluster_.headends, access.token)) {}

  // Returns when the queue is empty.
  void RunTransfers(unsigned concurrency) {
    for (unsigned index = 0; index < concurrency; ++index) StartNextTransfer();
    if (active_count_ > 0) cluster_.system->Run();
  }

 private:
  void StartNextTransfer() {
    const size_t index = queue_.next_index++;
    if (index >= queue_.titles.size()) return;
    ++active_count_;
    const GeneratedTitle& title = queue_.titles[index];
    queue_.kind == TransferKind::kIngest ? IngestTitle(title) : ReadBackTitle(title);
  }

  void IngestTitle(const GeneratedTitle& title) {
    client_->IngestTitle({.name = title.GetName(), .renditions = {[&title] { return title.OpenSource(); }}},
                         [this, &title](const Result<IngestResult>& result) {
                           result ? CompleteTransfer(title) : FailTransfer(title, result.error());
                         });
  }

  void ReadBackTitle(const GeneratedTitle& title) {
    struct Comparison {
      UnitIndex unit_count = 0;
      bool has_wrong_content = false;
    };
    auto comparison = std::make_shared<Comparison>();
    const auto compare_unit = [&title, comparison](ByteSpan bytes) -> Result<> {
      const UnitIndex unit = comparison->unit_count++;
      if (AsText(bytes) == AsText(title.GenerateUnit(unit).span())) return {};
      comparison->has_wrong_content = true;
      return MakeError(ErrorCode::kDataLoss, "unit {} differs from the generator's", unit);
    };
    client_->ExportTitle(
        {.name = title.GetName(), .sink = compare_unit}, [this, &title, comparison](Result<proto::TitleInfo> result) {
          if (result && comparison->unit_count != title.unit_count) {
            comparison->has_wrong_content = true;
            result =
                MakeError(ErrorCode::kDataLoss, "got {} units, expected {}", comparison->unit_count, title.unit_count);
          }
          result ? CompleteTransfer(title) : FailTransfer(title, result.error(), comparison->has_wrong_content);
        });
  }

  void CompleteTransfer(const GeneratedTitle& title) {
    ReportOutcome({{"title", title.index}, {"byte_count", title.ComputeLength()}});
  }

  void FailTransfer(const GeneratedTitle& title, const Error& error, bool has_wrong_content = false) {
    const auto report_failure = [this, &title, error, has_wrong_content](const Result<proto::TitleLocation>& location) {
      std::vector<GroupIndex> groups;
      if (location) {
        for (const proto::ReplicaLocation& replica : location->replicas()) groups.push_back(replica.group().group());
      }
      ReportOutcome({{"title", title.index},
                     {"error", error.message},
                     {"has_wrong_content", has_wrong_content},
                     {"groups", groups}});
    };
    queue_.has_failure = true;
    CatalogApi(*cluster_.headends).LocateTitle(title.GetName(), report_failure);
  }

  void ReportOutcome(const Json& outcome) {
    fmt::print("{}\n", SerializeJson(outcome));
    StartNextTransfer();
    if (--active_count_ == 0) cluster_.system->Stop();
  }

  TransferQueue& queue_;
  ClusterClient cluster_;
  std::unique_ptr<TitleClient> client_;
  unsigned active_count_ = 0;
};

}  // namespace

bool TransferTitles(TransferKind kind, const ClusterAccess& access, std::span<const GeneratedTitle> titles,
                    const TransferOptions& options) {
  TransferQueue queue = {kind, titles};
  RunOnThreads(options.thread_count, [&] { TransferWorker(access, queue).RunTransfers(options.titles_per_thread); });
  return !queue.has_failure;
}

}  // namespace stripecast
