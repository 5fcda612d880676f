#include "headend/headend.h"

#include "headend/catalog/catalog_service.h"
#include "headend/cluster/cluster_routes.h"
#include "headend/jobs/job_routes.h"
#include "headend/streams/stream_service.h"
#include "protocol/address.h"

namespace stripecast {
namespace {

class HeadendImpl final : public Headend {
 public:
  HeadendImpl(Runtime runtime, KeyValueStore& store, const KeyRing& keys, HeadendOptions options,
              std::unique_ptr<RpcServer> rpc_server, std::unique_ptr<HttpServer> http_server, proto::HeadendRecord self)
      : options_(std::move(options)),
        rpc_server_(std::move(rpc_server)),
        http_server_(std::move(http_server)),
        rpc_client_(RpcClient::Create(runtime, [&keys] { return IssueToken(keys, Role::kServer); })),
        api_(runtime, *http_server_, keys),
        context_{runtime, store, keys, *rpc_server_, *rpc_client_, api_},
        cluster_(context_, std::move(self), {options_.spare_delay, options_.machine_spare_delay},
                 options_.reserved_faults),
        cluster_routes_(context_, cluster_, ErasureScheme(options_.group_size, options_.parity_count)) {
    AddMetricsRoute(*http_server_, runtime);
    AddHealthRoute(*http_server_, runtime,
                   [this] { return api_.is_available() && cluster_.view().IsLoaded() && catalog_store_.IsLoaded(); });
  }

  Result<> StartServices() {
    auto streams = StreamService::Start(context_, cluster_.view(), catalog_store_, options_.admission);
    if (!streams) return ForwardError(streams);
    streams_ = std::move(*streams);
    auto catalog = CatalogService::Start(context_, cluster_, catalog_store_, *streams_, *streams_, options_.catalog,
                                         options_.admission.GetViewerXor());
    if (!catalog) return ForwardError(catalog);
    catalog_ = std::move(*catalog);
    return {};
  }

  HttpServer& GetHttpServer() override { return *http_server_; }

 private:
  HeadendOptions options_;
  std::unique_ptr<RpcServer> rpc_server_;
  std::unique_ptr<HttpServer> http_server_;
  std::unique_ptr<RpcClient> rpc_client_;
  JsonApi api_;
  HeadendContext context_;
  ClusterController cluster_;
  ClusterRoutes cluster_routes_;
  JobRoutes job_routes_{context_};
  CatalogStore catalog_store_{context_.runtime.loop, context_.store};
  std::unique_ptr<StreamService> streams_;
  std::unique_ptr<CatalogService> catalog_;
};

}  // namespace

Result<std::unique_ptr<Headend>> Headend::Start(Runtime runtime, KeyValueStore& store, const KeyRing& keys,
                                                HeadendOptions options) {
  auto rpc_server = RpcServer::Listen(runtime, options.listen, keys);
  if (!rpc_server) return ForwardError(rpc_server);
  auto http_server = HttpServer::Listen(runtime, options.http_listen);
  if (!http_server) return ForwardError(http_server);

  proto::HeadendRecord self;
  self.set_name(options.name);
  self.set_machine(options.machine);
  self.set_instance_id(runtime.loop.GenerateRandom());
  self.set_rpc_address(AdvertiseAddress((*rpc_server)->GetAddress(), options.advertise_host));
  self.set_http_address(AdvertiseAddress((*http_server)->GetAddress(), options.advertise_host));
  self.set_url(options.url_scheme + "://" + self.http_address());
  self.set_process_id(options.process_id);
  for (const std::string& address : {self.rpc_address(), self.http_address()}) {
    if (const auto valid = ValidateServerIdentity(options.name, address); !valid) return ForwardError(valid);
  }
  auto headend = std::make_unique<HeadendImpl>(runtime, store, keys, std::move(options), std::move(*rpc_server),
                                               std::move(*http_server), std::move(self));
  if (const auto started = headend->StartServices(); !started) return ForwardError(started);
  return headend;
}

}  // namespace stripecast
