#include "client/api/catalog_api.h"

#include "client/api/typed_call.h"
#include "io/http/http.h"
#include "protocol/proto_json.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

// Outlasts a restart of every head-end, because a failure wastes the whole upload.
constexpr Duration kPublishTimeout = 45s;
constexpr Duration kRestoreTimeout = 600s;

// The head-end refuses an invalid name. One that cannot be a path segment is sent in a form that it also refuses.
std::string GetTitlePath(const std::string& name) {
  return "/v1/titles/" + EncodeUrlComponent(name.empty() ? "." : name.substr(0, kMaxTitleNameLength + 1));
}

std::string GetIngestPath(const proto::IngestGrant& grant) {
  return fmt::format("{}/ingests/{:016x}", GetTitlePath(grant.name()), grant.ingest_id());
}

ApiRequest MakePageRequest(const std::string& after, const std::string& query) {
  return {.target = fmt::format("/v1/titles?after={}{}", EncodeUrlComponent(after), query)};
}

void ListRemainingTitles(HeadendClient& client, const std::string& query, std::vector<proto::TitleInfo> titles,
                         Completion<std::vector<proto::TitleInfo>> done) {
  ApiRequest request = MakePageRequest(titles.empty() ? "" : titles.back().name(), query);
  CallApi<proto::TitlePage>(
      client, std::move(request),
      [&client, query, titles = std::move(titles), done = std::move(done)](Result<proto::TitlePage> page) mutable {
        if (!page) return done(ForwardError(page));
        std::ranges::move(*page->mutable_titles(), std::back_inserter(titles));
        if (page->next_after().empty()) return done(std::move(titles));
        ListRemainingTitles(client, query, std::move(titles), std::move(done));
      });
}

}  // namespace

void CatalogApi::BeginIngest(const proto::BeginIngestRequest& request, Duration timeout,
                             Completion<proto::IngestGrant> done) {
  Json body = ConvertMessageToJson(request);
  body.erase("name");
  CallApi(client_, {"POST", GetTitlePath(request.name()) + "/ingests", std::move(body), timeout}, std::move(done));
}

void CatalogApi::AddIngestReplicas(const proto::IngestGrant& grant, uint32_t replica_count,
                                   Completion<proto::IngestGrant> done) {
  CallApi(client_, {"POST", GetIngestPath(grant) + "/replicas", {{"replica_count", replica_count}}, kPublishTimeout},
          std::move(done));
}

void CatalogApi::RenewIngest(const proto::IngestGrant& grant, Completion<> done) {
  CallApi(client_, {"POST", GetIngestPath(grant) + "/renew"}, std::move(done));
}

void CatalogApi::PublishIngest(const proto::IngestGrant& grant, const proto::PublishIngestRequest& request,
                               Completion<proto::TitleInfo> done) {
  Json body = ConvertMessageToJson(request);
  if (request.superseded_version() == 0) body.erase("superseded_version");
  CallApi(client_, {"POST", GetIngestPath(grant) + "/publish" + publish_query_, std::move(body), kPublishTimeout},
          std::move(done));
}

void CatalogApi::AbortIngest(const proto::IngestGrant& grant, Completion<> done) {
  CallApi(client_, {"DELETE", GetIngestPath(grant)}, std::move(done));
}

void CatalogApi::RemoveTracks(const std::string& name, const proto::RemoveTracksRequest& request,
                              Completion<proto::TitleInfo> done) {
  CallApi(client_, {"POST", GetTitlePath(name) + "/track-removals", ConvertMessageToJson(request), kPublishTimeout},
          std::move(done));
}

void CatalogApi::ConfirmTitle(const std::string& name, Completion<proto::TitleInfo> done) {
  CallApi(client_, {"POST", GetTitlePath(name) + "/confirmation"}, std::move(done));
}

void CatalogApi::SearchTitles(const std::string& text, const std::string& order, const std::string& after,
                              uint32_t limit, Completion<proto::TitlePage> done) {
  std::string query = fmt::format("&limit={}&brief=true&available=true&search={}", limit, EncodeUrlComponent(text));
  if (!order.empty()) query += "&order=" + EncodeUrlComponent(order);
  CallApi(client_, MakePageRequest(after, query), std::move(done));
}

void CatalogApi::ListAllTitles(Completion<std::vector<proto::TitleInfo>> done) {
  ListRemainingTitles(client_, "", {}, std::move(done));
}

void CatalogApi::ListDamagedTitles(Completion<std::vector<proto::TitleInfo>> done) {
  ListRemainingTitles(client_, "&damaged=true", {}, std::move(done));
}

void CatalogApi::ListPreparedTitles(Completion<std::vector<proto::TitleInfo>> done) {
  ListRemainingTitles(client_, "&prepared=true", {}, std::move(done));
}

void CatalogApi::LocateTitle(const std::string& name, Completion<proto::TitleLocation> done) {
  CallApi(client_, {"GET", GetTitlePath(name)}, std::move(done));
}

void CatalogApi::LookUpTitle(const std::string& name, Completion<proto::TitleLocation> done) {
  CallApi(client_, {"GET", GetTitlePath(name) + "?replicas=false"}, std::move(done));
}

void CatalogApi::LookUpCachedTitle(const std::string& name, Completion<proto::TitleLocation> done) {
  CallApi(client_, {"GET", GetTitlePath(name) + "?replicas=false&cached=true"}, std::move(done));
}

void CatalogApi::DeleteTitle(const std::string& name, Completion<> done) {
  // The deletion of an outdated version would succeed without an effect.
  CallApi<proto::TitleLocation>(
      client_, {"GET", GetTitlePath(name) + "?confirmed=true"},
      [&client = client_, done = std::move(done)](const Result<proto::TitleLocation>& location) mutable {
        if (!location) return done(ForwardError(location));
        CallApi(client,
                {"DELETE",
                 fmt::format("{}?version={}", GetTitlePath(location->title().name()), location->title().version())},
                std::move(done));
      });
}

void CatalogApi::SetGroupDraining(GroupIndex group, bool is_draining, Completion<> done) {
  CallApi(client_,
          {.method = is_draining ? "PUT" : "DELETE",
           .target = fmt::format("/v1/groups/{}/drain", group),
           .is_command = true},
          std::move(done));
}

void CatalogApi::StartRebalance(Completion<> done) {
  CallApi(client_, {.method = "POST", .target = "/v1/catalog/rebalance", .is_command = true}, std::move(done));
}

void CatalogApi::GetSummary(Completion<proto::CatalogSummary> done) {
  CallApi(client_, {"GET", "/v1/catalog"}, std::move(done));
}

void CatalogApi::RestoreCatalog(Completion<proto::RestoreReport> done) {
  CallApi(client_, {.method = "POST", .target = "/v1/catalog/restore", .timeout = kRestoreTimeout}, std::move(done));
}

}  // namespace stripecast
