#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/net/address_syntax.h"
#include "io/runtime.h"
#include "metadata/key_value_store.h"

namespace stripecast {

struct EtcdPasswords {
  std::string current;
  std::vector<std::string> previous;  // An etcd that requires one of these is made to require `current`.
  std::vector<std::string> next;      // Another client may have set one of these already.
};

struct EtcdOptions {
  std::vector<std::string> endpoints = {"127.0.0.1:2379"};
  // With the user "root" and a password, an etcd that has no authentication yet is given that user and made to require
  // it. An empty password sends no credentials.
  std::string user = "root";
  std::string password;
  // If set, it replaces `password`, and its result may change. No operator has chosen these, so no other user of the
  // etcd knows them. An etcd that has other keys than this cluster's is then neither made to require one nor used.
  std::function<EtcdPasswords()> get_default_passwords;

  void VisitFields(auto&& visit) {
    visit("endpoints", endpoints, kHttpServerSyntax);
    visit("user", user);
    visit("password", password);
  }
};

// Returns a store on etcd's v3 JSON API, under the key prefix "/stripecast/<cluster_id>/". It moves to the next
// endpoint after a failure, and compacts the revisions that are older than a minute.
Result<std::unique_ptr<KeyValueStore>> CreateEtcdStore(Runtime runtime, EtcdOptions options,
                                                       const std::string& cluster_id);

}  // namespace stripecast
