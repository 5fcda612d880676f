#include "tools/load/title_transfer.h"

#include <atomic>
#include <numeric>

#include "client/api/catalog_api.h"
#include "ingest/title_client.h"
#include "tools/load/export_comparison.h"
#include "tools/load/media/source_files.h"
#include "tools/load/threads.h"

namespace stripecast {
namespace {

// Bounds the memory that the source files of concurrent ingests use, unless one title for each thread exceeds it.
constexpr double kMaxSourceBytesPerThread = 1e9;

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
    if (!title.layout.is_mp4) {
      return SendTitle(title, {.name = title.GetName(), .renditions = {[&title] { return title.OpenSource(); }}}, {});
    }
    auto files = std::make_shared<std::optional<SourceFiles>>();
    auto request = std::make_shared<Result<IngestRequest>>();
    cluster_.system->GetRuntime().loop.RunOnWorker(
        [=, &title] { *request = CatchError([&] { return files->emplace(title).CreateIngestRequest(); }); },
        [=, this, &title] {
          *request ? SendTitle(title, std::move(**request), {files, &**files}) : FailTransfer(title, request->error());
        });
  }

  // `files` is null for an opaque title.
  void SendTitle(const GeneratedTitle& title, IngestRequest request, std::shared_ptr<const SourceFiles> files) {
    client_->IngestTitle(std::move(request), [this, &title, files](const Result<IngestResult>& result) {
      if (!result) return FailTransfer(title, result.error());
      ReportOutcome({{"title", title.index}, {"byte_count", files ? files->byte_count() : title.ComputeLength()}});
    });
  }

  void ReadBackTitle(const GeneratedTitle& title, GeneratedTrack rendition = 0) {
    if (rendition == title.layout.rendition_count()) return ReportOutcome({{"title", title.index}});
    auto comparison = std::make_shared<ExportComparison>(title, rendition);
    const auto append_unit = [comparison](ByteSpan bytes) -> Result<> {
      comparison->AppendUnit(bytes);
      return {};
    };
    client_->ExportTitle({.name = title.GetName(), .rendition = rendition, .sink = append_unit},
                         [=, this, &title](const Result<proto::TitleInfo>& result) {
                           const Result<> equality = comparison->FindDifference(result.has_value());
                           if (!equality) return FailTransfer(title, equality.error(), /*has_wrong_content=*/true);
                           result ? ReadBackTitle(title, rendition + 1) : FailTransfer(title, result.error());
                         });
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

unsigned LimitConcurrency(TransferKind kind, std::span<const GeneratedTitle> titles, unsigned concurrency) {
  for (const GeneratedTitle& title : titles) {
    if (kind != TransferKind::kIngest || !title.layout.is_mp4) continue;
    const std::vector<double>& shares = title.layout.rendition_shares;
    const double byte_count = title.unit_count * title.mean_unit_length * std::reduce(shares.begin(), shares.end());
    concurrency = static_cast<unsigned>(std::clamp<double>(kMaxSourceBytesPerThread / byte_count, 1, concurrency));
  }
  return concurrency;
}

}  // namespace

bool TransferTitles(TransferKind kind, const ClusterAccess& access, std::span<const GeneratedTitle> titles,
                    const TransferOptions& options) {
  TransferQueue queue = {kind, titles};
  const unsigned concurrency = LimitConcurrency(kind, titles, options.titles_per_thread);
  RunOnThreads(options.thread_count, [&] { TransferWorker(access, queue).RunTransfers(concurrency); });
  return !queue.has_failure;
}

}  // namespace stripecast
