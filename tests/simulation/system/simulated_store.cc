#include "tests/simulation/system/simulated_store.h"

namespace stripecast {
namespace {

constexpr Duration kTimeout = 2s;

class SimulatedStore final : public KeyValueStore {
 public:
  SimulatedStore(SimulatedLoop& loop, MemoryDatabase& database)
      : loop_(loop),
        random_(loop.world().random()),
        server_(loop.world().GetHost(kMetadataHostName)),
        database_(database) {}

  void ReadRange(RangeRequest request, Completion<RangeResult> done) override {
    Submit(std::move(done),
           [&database = database_, request = std::move(request)] { return database.ReadRange(request); });
  }

  void Commit(Transaction transaction, Completion<Revision> done) override {
    Submit(std::move(done),
           [&database = database_, transaction = std::move(transaction)] { return database.Commit(transaction); });
  }

 private:
  template <typename T>
  void Submit(Completion<T> done, auto operation) {
    if (!loop_.host().CanSendTo(server_)) {
      if (random_.DrawBoolean(0.1))
        loop_.world().Schedule(random_.DrawDuration({}, 2 * kTimeout), std::move(operation));
      return FailAfterTimeout(std::move(done));
    }
    auto respond = lifetime_.Bind([this, done = std::move(done)](Result<T> result) mutable {
      if (!server_.CanSendTo(loop_.host())) return FailAfterTimeout(std::move(done));
      loop_.PostAfter(DrawLatency(), std::bind_front(std::move(done), std::move(result)));
    });
    loop_.world().Schedule(DrawLatency(), [respond = std::move(respond), operation = std::move(operation)]() mutable {
      respond(operation());
    });
  }

  template <typename T>
  void FailAfterTimeout(Completion<T> done) {
    loop_.PostAfter(kTimeout,
                    std::bind_front(std::move(done), MakeError(ErrorCode::kUnavailable, "etcd did not answer")));
  }

  Duration DrawLatency() { return random_.DrawDuration(200us, random_.DrawBoolean(0.02) ? 200ms : 3ms); }

  SimulatedLoop& loop_;
  Random& random_;
  const SimulatedHost& server_;
  MemoryDatabase& database_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<KeyValueStore> CreateSimulatedStore(SimulatedLoop& loop, MemoryDatabase& database) {
  return std::make_unique<SimulatedStore>(loop, database);
}

}  // namespace stripecast
