#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace stripecast {

// Which servers can sign and verify a credential. The gateway key is a one-way function of the cluster key with its id.
enum class KeyScope : uint8_t {
  kCluster,  // Nodes and head-ends.
  kGateway,  // Gateways too.
};

// The cluster's id and HMAC-SHA-256 keys. One key signs and all keys verify, so a key can be rotated in three steps:
// add, activate, remove. A process replaces its ring by assignment when the key file changes.
//
// A signed text is "<key id>.<payload>.<signature>" in unpadded base64url, so it is safe in URLs and headers. The
// signature covers `purpose`, which keeps one kind of credential from passing as another.
struct KeyRing {
  struct Key {
    std::string secret;
    std::string gateway_secret;  // Derived once, because every backend request needs it.
  };

  // Returns a ring with a random cluster id, a random password for etcd and one active key.
  static KeyRing Generate();
  static Result<KeyRing> Parse(std::string_view json_text);
  [[nodiscard]] std::string Serialize() const;

  // Adds a random key without activating it, and returns its id.
  uint32_t AddKey();
  // With the oldest key, `etcd_password` is replaced by one that a file without the next key cannot yield.
  void RemoveKey(uint32_t key_id);
  // Returns what `etcd_password` becomes when keys are removed, as they may have been from another server's file.
  [[nodiscard]] std::vector<std::string> ListNextEtcdPasswords() const;

  // Returns the ring for gateways. What it signs is valid only for KeyScope::kGateway.
  [[nodiscard]] KeyRing DeriveGatewayRing() const;

  [[nodiscard]] std::string Sign(std::string_view purpose, std::string_view payload,
                                 KeyScope credential_scope = KeyScope::kCluster) const;
  // Returns the payload, or kUnauthenticated.
  [[nodiscard]] Result<std::string> Verify(std::string_view purpose, std::string_view signed_text,
                                           KeyScope credential_scope = KeyScope::kCluster) const;
  // Returns the payload without verification, for a holder that has no keys.
  static Result<std::string> ReadUnverifiedPayload(std::string_view signed_text);
  // Returns the id of the key that `signed_text` names, without verification, or 0 if the text is malformed.
  static uint32_t ReadKeyId(std::string_view signed_text);

  std::string cluster_id;
  uint32_t active_key_id = 0;
  std::map<uint32_t, Key> keys;
  KeyScope scope = KeyScope::kCluster;
  // The default of the head-ends' etcd.password. Empty in the gateways' ring. For a file of version 0.2.0 or earlier,
  // it is derived from the oldest key; Serialize keeps it.
  std::string etcd_password;
  // Newest first. A restored snapshot of etcd requires the one of its time.
  std::vector<std::string> previous_etcd_passwords;
};

}  // namespace stripecast
