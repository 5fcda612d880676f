#pragma once

#include <list>

#include "base/task.h"
#include "tests/simulation/system/simulated_cluster.h"

namespace stripecast {

// One backend for each of several accounts, which starts, resumes, lists and revokes. No viewer connects, so a stream
// stays at its start position. A request that failed may or may not have taken effect.
class AccountWorkload {
 public:
  // Runs the simulation until the titles are saved, and starts the clients.
  explicit AccountWorkload(SimulatedCluster& cluster);

  // Runs the simulation until each client has finished its request.
  void StopClients();
  // Runs the simulation to list each account and check each link. A failed request violates `promise`.
  void CheckAccounts(std::string_view promise);

 private:
  struct Stream {
    Json request;
    std::string id;  // Empty until an admission is acknowledged.
    bool is_revoked = false;
  };

  struct Link {
    Json claims;
    bool may_be_revoked = false;
    bool is_revoked = false;
  };

  struct Account {
    std::string name;
    std::unique_ptr<HeadendClient> client;
    std::vector<Stream> streams;
    std::vector<Link> links;
    bool has_failed_revocation = false;  // It may still take effect, and cover later links.
  };

  Task<> RunClient(Account& account);
  Task<> StartStream(Account& account);
  Task<> ResumeStream(Account& account, Stream& stream);
  Task<> RevokeStream(Account& account, Stream& stream);
  Task<> ListPositions(Account& account);
  Task<> SignLink(Account& account);
  Task<> CheckLink(Account& account, const Link& link);
  Task<> RevokeLink(Account& account, Link& link);
  Task<> RevokeAccount(Account& account);
  Task<> CheckAccount(Account& account);
  static Task<Json> CallApi(Account& account, const char* method, std::string target, Json body = Json());

  SimulatedCluster& cluster_;
  SimulatedWorld& world_;
  Random& random_;
  SimulatedProcess process_{world_, "client"};
  std::vector<std::string> titles_;
  std::list<Account> accounts_;
  std::string violation_;  // The last one that a client has seen. A coroutine cannot throw it.
  bool is_stopping_ = false;
  TaskGroup clients_;
};

}  // namespace stripecast
